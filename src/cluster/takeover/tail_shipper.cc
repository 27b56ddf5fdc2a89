#include "takeover/tail_shipper.h"

#include <algorithm>

#include "base/rules.h"
#include "ship/batch.h"
#include "ship/first_anchor.h"
#include "ship/voucher.h"
#include "wire/pack.h"

namespace tidemark::takeover {
namespace {

constexpr std::uint64_t kMaxBytesInFlight = 8 * kMiB;
constexpr std::uint64_t kMaxBatchesInFlight = 512;
constexpr Nanos kPatienceWithTails = 500ms;  // Then it does without the cuts of a silent one.
constexpr int kMaxPieces = 4096;
// The standby sees only whole batches. If one takes 5 s to cross, it leaves the shard behind.
constexpr std::uint64_t kBatchOverTheLinkBytes = 32 * kKiB;

ship::Terms with_mandate(ship::Terms terms, const mirror::ShardKey& seal) {
  terms.mandate.emplace().set_incarnation(seal.durable().incarnation());
  terms.mandate->set_mark(seal.mandate());
  return terms;
}

// A copy takes a stand-in's cuts only in the run for which that has the owner's mandate.
Lsn first_of_the_mandate(const mirror::ShardKey& seal) {
  return seal.trail().run_ends().empty() ? Lsn{} : Lsn{seal.trail().run_ends(0).lsn()} + 1;
}

}  // namespace

TailShipper::TailShipper(env::Env env, const ship::Terms& terms, mirror::ShardKey seal, Route route,
                         Callback<std::uint64_t> on_number)
    : env_(env),
      seal_(std::move(seal)),
      terms_(with_mandate(terms, seal_)),
      name_(std::move(route.name)),
      on_number_(std::move(on_number)),
      takes_cuts_(route.takes_cuts && rule_holds("ship-a-tail-with-its-cuts")),
      cuts_timer_(env.loop.timer([this] { pump(); })),
      pacing_(route.pacing),
      line_(env, terms_,
            {[this] { copy_clock_ = {}; },
             [this](const ship::proto::ToSource& message) { on_message(message); },
             [this](const Error& error) {
               link_problem_ = error.message;
               sent_.reset();
             },
             // The node's own shards, or its leader, bring that news.
             [](const wire::Epoch&) {}}) {
  if (pacing_ != nullptr) {
    allowance_.emplace(
        *pacing_, terms_.shard,
        bandwidth::Allowance::Events{[this] { return demand(); }, [this] { pump(); }});
  }
  line_.set_carriers(std::move(route.carriers));
  line_.aim_at(std::move(route.nodes));
  if (!takes_cuts_) return;
  collect();
  cuts_timer_->set(kPatienceWithTails);
}

void TailShipper::collect() {
  auto on_change = [this] {
    if (takes_cuts_) collector_->add_cuts(seal_, owners_cuts_);
    on_number_(ship::number_to_go_on_from(owners_cuts_, end()));
    pump();
  };
  collector_ = std::make_unique<mirror::Collector>(
      env_, seal_, terms_.volumes,
      mirror::Collector::Events{on_change, std::bind_front(&TailShipper::on_records, this)});
}

// A later cut would void the owner's on every shard, also if the copy has all records already.
bool TailShipper::awaits_owners_cuts() const {
  return cuts_timer_->is_set() && !collector_->has_all_answers();
}

// The owner may have left content in the copy that is newer than its position.
const cut::CompleteCut* TailShipper::next_cut() const {
  const Lsn newest{rule_holds("no-tails-cut-under-newer-content") ? sent_->newest().lsn() : 0};
  const auto* owners = owners_cuts_.first_from(
      std::max({position(), newest, first_of_the_mandate(seal_)}), sent_->next_cut());
  return owners != nullptr || position() < end() ? owners
                                                 : cuts_.first_from(end(), sent_->next_cut());
}

void TailShipper::aim_at(std::vector<std::string> nodes) {
  const auto in_use = std::ranges::find(nodes, line_.node());
  if (in_use == nodes.end()) sent_.reset();
  std::ranges::rotate(nodes, in_use);
  line_.aim_at(std::move(nodes));
}

void TailShipper::add_cuts(const std::vector<cut::CompleteCut>& cuts) {
  for (const cut::CompleteCut& cut : cuts) cuts_.add(cut);
  // An heir or the next stand-in may be the one who gets as far as the seal.
  if (takes_cuts_ && rule_holds("tails-keep-a-stand-ins-cuts")) collector_->tell_cuts(seal_, cuts_);
  pump();
}

Status TailShipper::check_copy(const ship::proto::Progress& held) const {
  if (held.epoch() != terms_.epoch.number() || held.round() != 0) {
    return fail("{}'s copy of it is not complete", name_);
  }
  if (Lsn{held.exact().lsn()} > end() || Lsn{held.newest().lsn()} > end()) {
    return fail("{} holds writes that its neighbours do not", name_);
  }
  auto is_in_history = [this](const wire::Position& position) {
    return position.incarnation() == mirror::incarnation_at(seal_, Lsn{position.lsn()});
  };
  if (!is_in_history(held.exact()) || (held.has_newest() && !is_in_history(held.newest()))) {
    return fail("{} lacks writes that only its disk holds", name_);
  }
  return {};
}

bool TailShipper::is_past_the_seal() const {
  return last_ack_ && last_ack_->durable().epoch() == terms_.epoch.number() &&
         ship::reach_of(last_ack_->durable()) > end();
}

void TailShipper::on_message(const ship::proto::ToSource& message) {
  if (!message.has_ack()) return line_.hang_up({name_ + " sent something unexpected"});
  const std::uint64_t was_in_flight = sent_ ? bytes_in_flight() : 0;
  last_ack_ = message.ack();
  if (sent_ && is_capped()) allowance_->on_delivered(was_in_flight - bytes_in_flight(), 0ns);
  copy_clock_.observe(last_ack_->sent_at(), env_.clock.boot());
  const std::uint64_t lowest_live = last_ack_->lowest_live_cut();
  cuts_.drop_below(lowest_live);
  if (!sent_) {
    const Status usable = check_copy(last_ack_->durable());
    obstacle_ = usable ? "" : usable.error().message;
    if (!usable) return line_.hang_up(usable.error());
    link_problem_.clear();
    sent_ = last_ack_->durable();
  }
  sent_->set_next_cut(std::max(sent_->next_cut(), lowest_live));
  if (sent_->next_cut() > 0) on_number_(sent_->next_cut() - 1);
  pump();
}

void TailShipper::pump() {
  if (!sent_ || last_ack_->is_full() || awaits_owners_cuts()) return;
  auto has_room = [this] {
    const ship::proto::Progress& held = last_ack_->durable();
    return sent_->batches() - held.batches() < kMaxBatchesInFlight &&
           bytes_in_flight() < kMaxBytesInFlight;
  };
  for (const cut::CompleteCut* cut = next_cut();
       cut != nullptr && cut->lsn == position() && has_room(); cut = next_cut()) {
    sent_->set_next_cut(cut->cut.number + 1);
    ship::proto::ToStandby message;
    *message.mutable_batch()->mutable_after()->mutable_cut() =
        ship::dated(*cut, env_.clock, copy_clock_);
    send(message, {});
  }
  if (position() < end() && has_room() &&
      (!is_capped() || allowance_->may_send(bytes_in_flight()))) {
    fetch();
  }
}

// Without a cap, the link's other users wait for it anyway.
bandwidth::Demand TailShipper::demand() const {
  if (!is_capped() || !sent_ || last_ack_->is_full() || !obstacle_.empty()) return {};
  return {.next_cut = sent_->next_cut(),
          .waiting_bytes = end() - position(),
          .in_flight_bytes = bytes_in_flight(),
          .is_behind = position() < end()};
}

void TailShipper::fetch() {
  if (!collector_) collect();
  if (!trail_) {
    trail_ = std::make_unique<mirror::Trail>(
        env_, seal_.trail(), terms_.volumes, [this] { pump(); },
        std::bind_front(&TailShipper::on_records, this));
  }
  if (collector_->fetch(position()) || trail_->fetch(position())) return obstacle_.clear();
  obstacle_ = trail_->problem(position());
  if (obstacle_.empty()) obstacle_ = collector_->problem();
  if (!obstacle_.empty()) return;
  obstacle_ = name_ + " lacks writes that only its disk holds";
  if (!rule_holds("mirror-from-the-standby"))
    ship::advance(*sent_, {mirror::incarnation_at(seal_, end()), end()});
}

void TailShipper::on_records(const std::vector<mirror::Record>& records) {
  if (sent_ && records.front().begin == position()) send_records(records);
  pump();
}

// As far as the next cut. The rest is fetched again.
void TailShipper::send_records(const std::vector<mirror::Record>& records) {
  const cut::CompleteCut* cut = next_cut();
  const Lsn until = cut != nullptr ? cut->lsn : end();
  if (until == position()) return;
  if (cut != nullptr) sent_->set_next_cut(cut->cut.number);  // The link is shared oldest first.
  ship::proto::ToStandby message;
  Bytes data;
  const std::uint64_t most = pacing_ != nullptr ? kBatchOverTheLinkBytes : ship::kMaxBatchBytes;
  for (const mirror::Record& record : records) {
    if (record.end > end() || record.begin >= until) break;
    const std::uint64_t run = mirror::incarnation_at(seal_, record.end);
    const bool ends_a_run = message.has_batch() && run != sent_->exact().incarnation();
    if (ends_a_run || (!data.empty() && data.size() + record.payload.size() > most) ||
        message.batch().vouchers_size() == kMaxPieces) {
      send(message, std::exchange(data, {}));
      message.Clear();
    }
    ship::advance(*sent_, {run, record.end});
    ship::proto::Voucher& voucher = *message.mutable_batch()->add_vouchers();
    voucher.set_mark(record.voucher);
    if (record.kind == store::RecordKind::kNote) {
      voucher.set_note_bytes(record.payload.size());
      continue;
    }
    ship::add_piece(*message.mutable_batch(),
                    {record.extent, record.kind == store::RecordKind::kZero, record.checksum});
    data += record.payload;
  }
  send(message, std::move(data));
}

void TailShipper::send(ship::proto::ToStandby& message, Bytes data) {
  sent_->set_batches(sent_->batches() + 1);
  message.mutable_batch()->mutable_after()->MergeFrom(*sent_);
  message.mutable_batch()->set_backlog_bytes(end() - position());
  if (allowance_) allowance_->on_sent(data.size());
  line_.send(wire::pack(message, std::move(data)));
}

ship::SenderStatus TailShipper::status() const {
  ship::SenderStatus status{.is_connected = sent_ && obstacle_.empty(), .problem = link_problem_};
  if (!last_ack_) return status;
  const ship::proto::Progress& held = last_ack_->durable();
  status.note(*last_ack_, line_, env_.clock);
  status.is_standby_full = last_ack_->is_full();
  status.backlog_bytes = end() - std::min(end(), Lsn{held.exact().lsn()});
  status.oldest_waiting_cut = held.next_cut();
  return status;
}

}  // namespace tidemark::takeover
