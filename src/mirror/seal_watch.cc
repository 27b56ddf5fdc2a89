#include "mirror/seal_watch.h"

#include "base/rules.h"

namespace tidemark::mirror {
namespace {
constexpr Nanos kReadInterval = 250ms;  // When no cut asks for one sooner.
}

SealWatch::SealWatch(env::Env env, cut::Cuts& cuts, std::string shard, KeyState seal, Events events)
    : env_(env),
      shard_(std::move(shard)),
      seal_(std::move(seal)),
      events_(std::move(events)),
      timer_(env.loop.timer([this] { read(); })),
      gate_(cuts.join(shard_,
                      {.head = [this] { return Lsn{seal_.custody.end()}; },
                       .on_complete = [this](const cut::CompleteCut& cut) { on_complete(cut); }})) {
  timer_->set(kReadInterval);
}

void SealWatch::on_complete(const cut::CompleteCut& cut) {
  if (!rule_holds("same-seal-around-the-cut")) return events_.on_cuts({cut});
  unchecked_.push_back(cut);
  if (timer_->is_set()) timer_->set(0ns);
}

void SealWatch::read() {
  auto on_read = [this, cuts = std::exchange(unchecked_, {})](Result<env::Entry> entry) mutable {
    if (!entry || !seal_.is(*entry)) return events_.on_end();
    timer_->set(unchecked_.empty() ? kReadInterval : 0ns);
    events_.on_cuts(std::move(cuts));
  };
  env_.etcd.get(key_of(shard_), lifetime_.guard(std::move(on_read)));
}

}  // namespace tidemark::mirror
