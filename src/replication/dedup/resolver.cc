#include "dedup/resolver.h"

namespace tidemark::dedup {
namespace {

constexpr Nanos kSlowReads = 100ms;
constexpr Nanos kLongestRespite = 5s;
constexpr Nanos kIdleAfter = 10s;

}  // namespace

Resolver::Resolver(env::Env env, store::Store& store, Callback<> on_ready)
    : env_(env),
      store_(store),
      on_ready_(std::move(on_ready)),
      window_(window_bytes(store.capacity())) {}

std::shared_ptr<Assembly> Resolver::admit(std::span<const Piece> pieces,
                                          const proto::References& list) {
  auto assembly = std::make_shared<Assembly>(window_.admit(pieces, list));
  admitted_at_ = env_.clock.steady();
  is_admitting_ = true;
  for (std::size_t i = 0; i < assembly->reads().size(); ++i) {
    auto supply = [this, assembly, i](Result<Bytes> bytes) {
      assembly->supply(i, std::move(bytes));
      if (!is_admitting_) on_read();
    };
    // A mark for a bad block fails the checksum, and sending again is quicker than mending.
    store_.read(assembly->reads()[i], lifetime_.guard(supply), store::OnBad::kMark);
  }
  is_admitting_ = false;
  if (!assembly->is_ready()) waiting_.push_back({assembly, env_.clock.steady()});
  return assembly;
}

void Resolver::note_all_stored() {
  if (!admitted_at_ || env_.clock.steady() < *admitted_at_ + kIdleAfter) return;
  admitted_at_.reset();
  window_ = Window(window_bytes(store_.capacity()));
}

void Resolver::on_read() {
  if (!waiting_.front().assembly->is_ready()) return;
  const Nanos now = env_.clock.steady();
  // In proportion, so that a hiccup costs few references and a slow disk little of the time.
  const Nanos since = waiting_.front().since;
  const Nanos held_up = now - std::max(since, std::exchange(ready_at_, now));
  if (now - since > kSlowReads) {
    slow_until_ = std::min(std::max(slow_until_, now) + 4 * held_up, now + kLongestRespite);
  }
  while (!waiting_.empty() && waiting_.front().assembly->is_ready()) waiting_.pop_front();
  on_ready_();
}

std::optional<Nanos> Resolver::reading_since() const {
  return waiting_.empty() ? std::nullopt : std::optional(waiting_.front().since);
}

bool Resolver::is_slow() const { return env_.clock.steady() < slow_until_; }

}  // namespace tidemark::dedup
