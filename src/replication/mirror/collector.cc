#include "mirror/collector.h"

#include <algorithm>

#include "mirror/tail_cuts.h"
#include "wire/pack.h"

namespace tidemark::mirror {
namespace {

constexpr Nanos kRetryDelay = 500ms;

bool holds(const std::optional<proto::Tail>& tail, Lsn from) {
  return tail && Lsn{tail->begin()} <= from && from < Lsn{tail->end()};
}

}  // namespace

Collector::Collector(env::Env env, const ShardKey& shard_key, ship::VolumeSizes volumes,
                     Events events)
    : volumes_(std::move(volumes)), events_(std::move(events)) {
  for (const proto::TailName& name : shard_key.tails()) {
    Neighbour& neighbour = neighbours_.emplace_back(name);
    auto greet = [&neighbour, shard_key] {
      proto::ToKeeper request;
      request.set_version(kTailVersion);
      request.mutable_fence()->set_id(neighbour.name.id());
      *request.mutable_fence()->mutable_fenced_under() = shard_key;
      neighbour.dialer->send(wire::pack(request));
    };
    neighbour.dialer = std::make_unique<env::Dialer>(
        env, kKeeperService, kChannel,
        env::Dialer::Events{
            greet, [this, &neighbour](const env::Message& reply) { on_message(neighbour, reply); },
            [this, &neighbour](const Error& error) { on_close(neighbour, error); }});
    neighbour.dialer->aim_at(name.node());
  }
}

void Collector::give_up_all_but(const std::vector<std::string>& nodes) {
  for (Neighbour& neighbour : neighbours_) {
    if (std::ranges::count(nodes, neighbour.name.node()) > 0) continue;
    neighbour.dialer.reset();
    neighbour.is_lost = true;
    neighbour.problem = "has left the config with its copy";
  }
}

void Collector::on_message(Neighbour& neighbour, const env::Message& message) {
  const auto reply = wire::unpack<proto::FromKeeper>(message.head);
  auto tail = wire::unpack<proto::Tail>(message.body);
  if (!reply || !tail) return hang_up(neighbour, {"its answer cannot be parsed"});
  if (!reply->refusal().empty()) return hang_up(neighbour, {reply->refusal()});
  if (const auto from = std::exchange(neighbour.asked, std::nullopt)) {
    auto records = records_of(*tail, *from, volumes_);
    if (!records) return hang_up(neighbour, records.error());
    for (const Record& record : *records) {
      const Status sound = events_.check ? events_.check(record) : Status{};
      if (!sound) return hang_up(neighbour, sound.error());
    }
    return events_.on_records(std::move(*records));
  }
  neighbour.is_lost = !reply->has_tail();
  neighbour.problem = neighbour.is_lost ? "has lost its copy" : "";
  if (reply->has_tail()) neighbour.fenced = std::move(*tail);
  if (reply->takes_cuts()) neighbour.next_cut = 0;
  events_.on_change();
}

void Collector::hang_up(Neighbour& neighbour, const Error& reason) {
  neighbour.dialer->redial(kRetryDelay);
  on_close(neighbour, reason);
}

void Collector::on_close(Neighbour& neighbour, const Error& reason) {
  if (neighbour.is_lost) return;
  neighbour.fenced.reset();
  neighbour.asked.reset();
  neighbour.next_cut.reset();
  neighbour.problem = fmt::format("cannot hand over its copy ({})", reason.message);
  events_.on_change();
}

bool Collector::has_all_answers() const {
  return std::ranges::all_of(neighbours_,
                             [](const auto& one) { return one.is_lost || one.fenced; });
}

bool Collector::has_all_tails() const {
  return std::ranges::all_of(neighbours_, [](const auto& one) { return one.fenced.has_value(); });
}

Lsn Collector::furthest(std::uint64_t (proto::Tail::*mark)() const) const {
  Lsn furthest{};
  for (const Neighbour& neighbour : neighbours_) {
    if (neighbour.fenced) furthest = std::max(furthest, Lsn{(*neighbour.fenced.*mark)()});
  }
  return furthest;
}

std::optional<Lsn> Collector::begin() const {
  std::optional<Lsn> earliest;
  for (const Neighbour& neighbour : neighbours_) {
    if (!neighbour.fenced) continue;
    const Lsn begin{neighbour.fenced->begin()};
    earliest = std::min(begin, earliest.value_or(begin));
  }
  return earliest;
}

Lsn Collector::end_from(Lsn from) const {
  for (const Neighbour& neighbour : neighbours_) {
    if (holds(neighbour.fenced, from)) return end_from(Lsn{neighbour.fenced->end()});
  }
  return from;
}

void Collector::add_cuts(const ShardKey& seal, ship::CutList& cuts) const {
  for (const Neighbour& neighbour : neighbours_) {
    if (neighbour.fenced) take_cuts(neighbour.fenced->cuts(), seal, cuts);
  }
}

void Collector::tell_cuts(const ShardKey& seal, const ship::CutList& cuts) {
  for (Neighbour& neighbour : neighbours_) {
    if (!neighbour.next_cut) continue;
    proto::ToKeeper request;
    request.set_more_cuts(true);
    neighbour.next_cut = tell_cuts_at(seal, cuts, *neighbour.next_cut, request);
    if (!request.cuts().empty()) neighbour.dialer->send(wire::pack(request));
  }
}

std::string Collector::problem() const {
  for (const Neighbour& neighbour : neighbours_) {
    if (neighbour.problem.empty()) continue;
    return fmt::format("its neighbour {} {}", neighbour.name.node(), neighbour.problem);
  }
  return "";
}

bool Collector::fetch(Lsn from, std::uint64_t bytes) {
  if (std::ranges::any_of(neighbours_, [](const auto& one) { return one.asked.has_value(); })) {
    return true;
  }
  for (Neighbour& neighbour : neighbours_) {
    if (!holds(neighbour.fenced, from)) continue;
    proto::ToKeeper request;
    request.set_fetch_from(std::to_underlying(from));
    request.set_fetch_bytes(bytes);
    neighbour.dialer->send(wire::pack(request));
    neighbour.asked = from;
    return true;
  }
  return false;
}

}  // namespace tidemark::mirror
