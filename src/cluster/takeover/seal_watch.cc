#include "takeover/seal_watch.h"

#include <fmt/ranges.h>

#include "base/rules.h"
#include "takeover/advice.h"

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
  key_.read([this, cuts = std::exchange(unchecked_, {})](const Status& read) mutable {
    read&& options_.seal.is(key_.entry()) ? on_checked(std::move(cuts)) : events_.on_end();
  });
}

void SealWatch::on_checked(std::vector<cut::CompleteCut> cuts) {
  if (verdict() == notes::Verdict::kLost) {
    env_.log.warn("{}: has answered writes later than the last that etcd shows", options_.shard);
    mirror::ShardKey voided = options_.seal.shard_key;
    voided.set_serial(voided.serial() + 1);
    voided.set_is_void(true);
    return key_.swap(voided, [this](wire::Swap) { events_.on_end(); });
  }
  timer_->set(unchecked_.empty() ? kReadInterval : 0ns);
  if (verdict() != notes::Verdict::kServe) return;
  // The watch is handed on, so that the site's nodes may restart one at a time.
  options_.saw_it_made = true;
  if (rule_holds("hand-the-watch-on")) peers_.say_seal_is_trusted();
  events_.on_cuts(std::move(cuts));
}

notes::Verdict SealWatch::verdict() const {
  return judge_seal(peers_.statements(), options_.saw_it_made, env_.clock.steady() - began_at_);
}

std::string SealWatch::obstacle() const {
  if (verdict() != notes::Verdict::kWait ||
      env_.clock.steady() - began_at_ < notes::kPatienceWithPeers)
    return "";
  return fmt::format(
      "none of the nodes that would know of later writes ({}) has run ever since it went ({})",
      fmt::join(options_.peers, ", "), kAdviceToConfirm);
}

}  // namespace tidemark::takeover
