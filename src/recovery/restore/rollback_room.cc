#include "restore/rollback_room.h"

#include <ranges>

namespace tidemark::restore {
namespace {

constexpr Nanos kPatience = 2s;

bool keeps_old_content(const history::proto::State& state) {
  return std::ranges::any_of(state.snapshots(),
                             [](const auto& one) { return one.ended_because().empty(); });
}

}  // namespace

RollbackRoom::RollbackRoom(admin::Desk& desk, const std::string& shard) : desk_(desk) {
  const config::Config& config = desk.config();
  for (const std::string& site : std::views::keys(config.sites)) {
    for (const std::string& node : config.copies_of(config.shards.at(shard), site)) {
      copies_.emplace_back(desk.env(), shard, node);
    }
  }
}

Status RollbackRoom::reserve(const RollbackPart& part) {
  history::Lines lines;
  for (history::Line& line : copies_) lines.push_back(&line);
  history::proto::Request question;
  question.set_lists_snapshots(true);
  const auto states = desk_.await<history::Answers>(
      [&](const auto& done) { history::ask_all(lines, question, kPatience, done); });
  const config::Config& config = desk_.config();
  for (std::size_t i = 0; i < lines.size(); ++i) {
    if (!states[i]) continue;
    const history::proto::State& state = states[i]->reply.state();
    const std::string& node = lines[i]->node();
    const bool is_standby = config.nodes.at(node).site != config.nodes.at(part.node).site;
    const bool is_fed = node == part.node || config.source_copies > 1 || state.has_second_copy();
    if (!is_standby && !is_fed) continue;
    auto is_adopted = [&](const config::Volume& one) { return one.paths.contains(node); };
    std::uint64_t bytes = std::ranges::all_of(part.volumes, is_adopted) ? 0 : part.hole_bytes;
    // A hole has no old content. A standby keeps the rest for the undoing, and may have to stage
    // all.
    if (is_standby || keeps_old_content(state)) bytes += part.differing_bytes - part.hole_bytes;
    if (is_standby) bytes += part.differing_bytes;
    history::proto::Request order;
    order.set_reserve_bytes(bytes);
    TRY(desk_.await<Result<history::Answer>>(
        [&](const auto& done) { lines[i]->ask(order, {}, kPatience, done); }));
  }
  return {};
}

}  // namespace tidemark::restore
