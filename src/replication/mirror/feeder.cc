#include "mirror/feeder.h"

#include <algorithm>

namespace tidemark::mirror {
namespace {

constexpr Nanos kLongestCounted = 8ms;
// To set a timer and clear it costs more than a frame does. A busy shard's events come often enough
// to look at the clock, so its timer is only a backstop: it runs at least this long, and to its
// end.
constexpr Nanos kBackstop = 2ms;
constexpr int kFramesInAnExchange = 4;  // At most.
constexpr Nanos kLeastGapBetweenFrames = 400us;
constexpr std::uint64_t kBatchBytes = 128 * kKiB;  // So that the smallest journal still has them.
constexpr Nanos kSlowExchange = 1ms;
constexpr std::uint64_t kSmallBatchBytes = 16 * kKiB;
constexpr Nanos kLeastGapBetweenBatches = 250us;

void smooth(Nanos& usual, Nanos last) { usual += (std::min(last, kLongestCounted) - usual) / 16; }

}  // namespace

Feeder::Feeder(env::Env env, RunSource& source, cut::Budget& budget, Callback<> on_silence)
    : clock_(env.clock),
      loop_(env.loop),
      source_(source),
      store_(source.store()),
      budget_(budget),
      usual_gap_(kLongestCounted),
      on_silence_(std::move(on_silence)),
      timer_(env.loop.timer([this] { on_timer(); })),
      gap_timer_(env.loop.timer([this] { feed(); })) {}

void Feeder::feed() {
  if (Link* first = foremost()) {
    exchange_with(*first);
  } else {
    end_exchange();
  }
  is_key_changing() ? ask_all() : send_batches();
  if (exchange_ && is_network_slow()) send_small_batches();
}

void Feeder::feed_soon() {
  if (std::exchange(is_feed_posted_, true)) return;
  loop_.post(lifetime_.guard([this] {
    is_feed_posted_ = false;
    feed();
  }));
}

void Feeder::tick() {
  if (foremost() == nullptr) stopwatch_.clear();
  // A read may wait for a link that the key has named since the targets were set.
  for (const auto& link : targets_.others) {
    if (link->is_live()) link->ask_for_the_round();
  }
}

Link* Feeder::foremost() const {
  const auto progress = [](const Link& link) { return std::pair(link.end(), link.vouched_for()); };
  Link* best = nullptr;
  for (const auto& link : targets_.others) {
    if (link->is_live() && (best == nullptr || progress(*link) > progress(*best)))
      best = link.get();
  }
  return best;
}

Round Feeder::vouched() const {
  Round round{};
  for (const auto& link : targets_.others) round = std::max(round, link->vouched_for());
  return round;
}

// The first to answer may then be one that some value of the key does not name.
bool Feeder::is_key_changing() const {
  std::size_t live = 0;
  std::size_t settled = 0;
  for (const auto& link : targets_.others) {
    if (!link->is_live()) continue;
    ++live;
    if (link->is_sound() && std::ranges::count(targets_.named, link) == 1) ++settled;
  }
  return live > 1 && !targets_.named.empty() && (settled < live || targets_.named.size() > live);
}

bool Feeder::is_network_slow() const {
  return usual_exchange_ >= kSlowExchange &&
         std::ranges::none_of(targets_.others, &Link::is_in_a_crowd);
}

Nanos Feeder::gap_between_frames() const {
  return std::max(usual_exchange_ / kFramesInAnExchange, kLeastGapBetweenFrames);
}

void Feeder::exchange_with(Link& first) {
  const Nanos now = clock_.steady();
  const Lsn head = store_.head();
  const Lsn durable = store_.durable();
  const Round vouched_for = vouched();
  const bool is_busy = usual_gap_ < kBackstop;
  stopwatch_.advance(durable, first.end(), now,
                     [&](Nanos wait) { budget_.note_mirror_wait(wait); });
  if (exchange_ && first.end() >= exchange_->until && vouched_for >= exchange_->round) {
    smooth(usual_exchange_, now - exchange_->began);
    patience_.note_exchange(now - exchange_->began);
    silence_.note_exchange(now - exchange_->began, now);
    end_exchange();
    if (!is_busy) timer_->cancel();
    headway_.note_answer(first.end(), now);
  }
  headway_.note_journal(head, durable, now);

  const bool has_a_read = vouched_for < source_.round();
  if (!exchange_) {
    if (!has_a_read && (first.end() >= head || headway_.may_rest(usual_exchange_, now))) return;
    exchange_ = {head,
                 source_.round(),
                 now,
                 now + patience_.limit(),
                 now + gap_between_frames(),
                 head - first.end() >= store::kMaxRecordPayload};
    smooth(usual_gap_, now - std::exchange(last_began_, now));
  }
  if (now >= exchange_->late_at) {
    exchange_->late_at = now + patience_.limit();
    ask_all();
  } else if (first.sent() < exchange_->until ||
             std::max(first.asked_for(), vouched_for) < exchange_->round) {
    ask(first);
  } else if (now >= exchange_->sends_more_at && first.sent() < head) {
    exchange_->sends_more_at = now + gap_between_frames();
    ask(first);
  } else if (first.sent() < head && !gap_timer_->is_set() && is_network_slow()) {
    // A client that has used its depth sends nothing more, so no other event need come.
    gap_timer_->set(exchange_->sends_more_at - now);
  }
  // Until the disk has a write, the end of that is an event to come, and an answer is of no use.
  if (!has_a_read && first.end() >= durable) return;
  if (!exchange_->is_bulk) silence_.look(acks(), now);
  if (timer_->is_set() || is_silence_told_) return;
  timer_->set(std::max(exchange_->late_at - now, is_busy ? kBackstop : 0ns));
}

void Feeder::end_exchange() {
  exchange_.reset();
  silence_.end();
  is_silence_told_ = false;
}

std::uint64_t Feeder::acks() const {
  std::uint64_t acks = 0;
  for (const auto& link : targets_.others) acks += link->acks();
  return acks;
}

// The loop has read the answers that had come before it runs a timer.
void Feeder::on_timer() {
  feed();
  if (!silence_.is_too_long(usual_exchange_) || std::exchange(is_silence_told_, true)) return;
  on_silence_();
}

void Feeder::ask(Link& link) {
  link.pump();
  if (link.is_live()) link.ask_for_the_round();
}

void Feeder::ask_all() {
  for (const auto& link : targets_.others) ask(*link);
  send_batches();
}

void Feeder::send_batches() {
  // What the applier has taken may soon leave the journal.
  const std::uint64_t most_unsent = std::min(kBatchBytes - 1, store_.head() - store_.scheduled());
  for (const auto& link : targets_.others) {
    if (link->unsent_bytes() > most_unsent) link->pump();
  }
  if (targets_.own && targets_.own->unsent_bytes() > most_unsent) targets_.own->pump();
}

void Feeder::send_small_batches() {
  const Nanos now = clock_.steady();
  if (now < next_small_batch_) return;
  for (const auto& link : targets_.others) {
    if (!link->is_live() || link->unsent_bytes() < kSmallBatchBytes) continue;
    link->pump();
    next_small_batch_ = now + kLeastGapBetweenBatches;
  }
}

}  // namespace tidemark::mirror
