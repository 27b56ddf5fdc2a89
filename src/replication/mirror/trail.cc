#include "mirror/trail.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/rules.h"

namespace tidemark::mirror {
namespace {

constexpr int kMostEarlier = 32;  // Past it, the shard is alone until the standby has caught up.

// Where the incarnation before the one that wrote up to `lsn` ended.
Lsn end_of_run_before(const store::Store& store, Lsn lsn) {
  const std::uint64_t run = store.position(lsn).incarnation;
  const auto places = std::views::iota(std::uint64_t{1}, std::to_underlying(lsn) + 1);
  auto is_before = [&](std::uint64_t at) { return store.position(Lsn{at}).incarnation != run; };
  return Lsn{*std::ranges::partition_point(places, is_before) - 1};
}

}  // namespace

std::uint64_t sum_of(const ship::Terms& terms, const std::vector<std::string>& standby_nodes) {
  Bytes all = fmt::format("{}\n", fmt::join(standby_nodes, "\n"));
  for (const auto& [volume, size] : terms.volumes) {
    all += fmt::format("{} {}\n", std::to_underlying(volume), size);
  }
  if (terms.layout) all += terms.layout->SerializeAsString();
  return rule_holds("no-trail-across-a-change") ? std::to_underlying(store::checksum_of(all)) : 0;
}

std::optional<proto::Trail> trail_after(const ShardKey& last, const store::Store& store,
                                        std::uint64_t epoch) {
  if (!last.has_trail() || last.epoch() != epoch || last.is_void()) return std::nullopt;
  if (last.state() == ShardKey::HANDING_OVER) return std::nullopt;  // Those are another's marks.
  proto::Trail trail = last.trail();
  trail.clear_run_ends();
  if (!last.tails().empty()) {
    proto::Trail::Earlier& newest = *trail.add_earlier();
    *newest.mutable_key() = last;
    newest.mutable_key()->clear_trail();
    // Runs may have begun and ended under a seal.
    Lsn end = store.head();
    while (last.state() == ShardKey::SEALED && end > Lsn{last.end()} &&
           store.position(end).incarnation != last.durable().incarnation()) {
      end = end_of_run_before(store, end);
    }
    newest.set_end(std::to_underlying(end));
  }
  // Not so if etcd has gone back to before a restart.
  auto is_in_history = [&](const proto::Trail::Earlier& earlier) {
    return store.has_in_history({earlier.key().durable().incarnation(), Lsn{earlier.end()}});
  };
  const bool is_usable = trail.earlier_size() <= kMostEarlier &&
                         Lsn{trail.delivered()} <= store.head() &&
                         std::ranges::all_of(trail.earlier(), is_in_history);
  return is_usable ? std::optional(trail) : std::nullopt;
}

std::uint64_t incarnation_at(const ShardKey& key, Lsn lsn) {
  std::uint64_t incarnation = key.durable().incarnation();
  for (const wire::Position& end : key.trail().run_ends()) {
    if (lsn <= Lsn{end.lsn()}) incarnation = end.incarnation();
  }
  return incarnation;
}

Trail::Trail(env::Env env, proto::Trail trail, const ship::VolumeSizes& volumes,
             const std::function<void()>& on_change,
             const std::function<void(std::vector<Record>)>& on_records)
    : head_(std::move(trail)), knows_delivered_(head_.earlier().empty()) {
  for (const proto::Trail::Earlier& named : head_.earlier()) {
    auto on_answer = [this, on_change] {
      learn_from_oldest();
      on_change();
    };
    auto pass_on = [on_records, end = Lsn{named.end()}](std::vector<Record> records) {
      if (rule_holds("an-earlier-tail-ends-with-its-run")) {
        std::erase_if(records, [&](const Record& record) { return record.end > end; });
      }
      if (!records.empty()) on_records(std::move(records));
    };
    earlier_.push_back({named, std::make_unique<Collector>(env, named.key(), volumes,
                                                           Collector::Events{on_answer, pass_on})});
  }
  head_.clear_earlier();
  head_.clear_run_ends();
}

// It was trimmed as the standby went on, which the key was not.
void Trail::learn_from_oldest() {
  const std::optional<Lsn> begin = earlier_.front().collector->begin();
  if (knows_delivered_ || !begin) return;
  knows_delivered_ = true;
  head_.set_delivered(
      std::max(head_.delivered(), std::to_underlying(std::min(*begin, earlier_.front().end()))));
}

std::optional<Lsn> Trail::delivered() const {
  return knows_delivered_ ? std::optional(Lsn{head_.delivered()}) : std::nullopt;
}

void Trail::note_delivered(Lsn lsn) {
  knows_delivered_ = true;
  head_.set_delivered(std::to_underlying(lsn));
  while (!earlier_.empty() && earlier_.front().end() <= lsn) earlier_.pop_front();
}

Lsn Trail::end() const {
  Lsn end{head_.delivered()};
  for (const Earlier& earlier : earlier_) {
    end = std::max(end, std::min(earlier.collector->end_from(end), earlier.end()));
  }
  return end;
}

proto::Trail Trail::for_key(const store::Store& store) const {
  proto::Trail trail = head_;
  for (const Earlier& earlier : earlier_) *trail.add_earlier() = earlier.named;
  for (Lsn end = end_of_run_before(store, store.durable());
       end > floor() && end >= Lsn{head_.delivered()}; end = end_of_run_before(store, end)) {
    *trail.add_run_ends() = ship::to_wire(store::Position{store.position(end).incarnation, end});
  }
  return trail;
}

bool Trail::fetch(Lsn from) {
  return std::ranges::any_of(earlier_, [from](const Earlier& earlier) {
    return from < earlier.end() && earlier.collector->fetch(from);
  });
}

std::string Trail::problem(Lsn from) const {
  const auto next = std::ranges::upper_bound(earlier_, from, {}, &Earlier::end);
  return next == earlier_.end() ? "" : next->collector->problem();
}

}  // namespace tidemark::mirror
