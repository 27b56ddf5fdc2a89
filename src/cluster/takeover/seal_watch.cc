#include "takeover/seal_watch.h"

#include "base/rules.h"
#include "takeover/advice.h"
#include "takeover/key_evidence.h"

namespace tidemark::takeover {
namespace {
constexpr Nanos kReadInterval = 250ms;  // When no cut asks for one sooner.
}

SealWatch::SealWatch(env::Env env, cut::Cuts& cuts, Options options, Events events)
    : env_(env),
      options_(std::move(options)),
      events_(std::move(events)),
      began_at_(env.clock.steady()),
      key_(env.etcd, mirror::key_of(options_.shard), mirror::kVersion),
      peers_(env,
             {options_.shard, options_.seal.shard_key.epoch(),
              [this](const mirror::proto::Note& note) {
                const bool is_past = note.position().lsn() > options_.seal.shard_key.end();
                return is_past && note.epoch() == options_.seal.shard_key.epoch()
                           ? notes::Word::kLacks
                           : notes::Word::kHolds;
              }},
             options_.peers, {[] {}, [](const wire::Epoch&) {}}),
      timer_(env.loop.timer([this] { check(); })),
      gate_(cuts.join(options_.shard,
                      {.head = [this] { return Lsn{options_.seal.shard_key.end()}; },
                       .on_complete = [this](const cut::CompleteCut& cut) { on_complete(cut); }})) {
  timer_->set(kReadInterval);
}

void SealWatch::on_complete(const cut::CompleteCut& cut) {
  if (!rule_holds("same-seal-around-the-cut")) return events_.on_cuts({cut});
  unchecked_.push_back(cut);
  if (timer_->is_set()) timer_->set(0ns);
}

void SealWatch::check() {
  peers_.ask_again();
  auto on_read = [this, cuts = std::exchange(unchecked_, {})](const Result<bool>& doubted) mutable {
    if (!doubted || !options_.seal.is(key_.entry())) return events_.on_end();
    is_doubted_ = *doubted;
    on_checked(std::move(cuts));
  };
  read_key_as_evidence(env_.etcd, key_, lifetime_, std::move(on_read));
}

void SealWatch::on_checked(std::vector<cut::CompleteCut> cuts) {
  if (verdict() == notes::Verdict::kLost) {
    env_.log.warn("{}: has answered writes later than the last that etcd shows", options_.shard);
    mirror::ShardKey voided = options_.seal.shard_key;
    voided.set_serial(voided.serial() + 1);
    voided.set_is_void(true);
    options_.seal.pass_on_to(voided);
    return key_.swap(voided, [this](wire::Swap) { events_.on_end(); });
  }
  timer_->set(unchecked_.empty() ? kReadInterval : 0ns);
  if (is_trusted()) events_.on_cuts(std::move(cuts));
}

notes::Verdict SealWatch::verdict() const {
  return judge_seal(peers_.statements(), is_doubted_ == false, env_.clock.steady() - began_at_);
}

std::string SealWatch::obstacle() const {
  if (is_doubted_ != true) return "";
  return fmt::format(
      "only etcd says where its writes end, and most of etcd's members have restarted since ({})",
      kAdviceToConfirm);
}

}  // namespace tidemark::takeover
