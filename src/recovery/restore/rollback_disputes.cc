#include "restore/rollback_disputes.h"

#include <ranges>

#include "config/quantity.h"
#include "inspect/verification.h"

namespace tidemark::restore {
namespace {

constexpr Nanos kPatience = 2s;

bool is_dispute(const inspect::Finding& finding) {
  return finding.doubt != inspect::Doubt::kSourceUnreadable && finding.unreadable != finding.copies;
}

}  // namespace

std::set<std::string> uncompared_volumes(admin::Desk& desk, const RollbackPlan& plan) {
  const config::Config& config = desk.config();
  std::set<std::string> volumes;
  for (const RollbackPart& part : plan.parts) {
    std::deque<history::Line> copies;
    history::Lines lines;
    for (const std::string& site : std::views::keys(config.sites)) {
      if (plan.awaits_rejoin && site != config.nodes.at(part.node).site) continue;
      for (const std::string& node : config.copies_of(config.shards.at(part.shard), site)) {
        lines.push_back(&copies.emplace_back(desk.env(), part.shard, node));
      }
    }
    const auto answers = desk.await<history::Answers>(
        [&](const auto& done) { history::ask_enough(lines, {}, kPatience, kPatience, done); });
    bool is_known_equal = true;
    for (std::size_t i = 0; i < lines.size(); ++i) {
      is_known_equal &=
          answers[i] ? !answers[i]->reply.state().is_uncompared() : lines[i]->node() != part.node;
    }
    for (const config::Volume& volume : part.volumes) {
      if (!is_known_equal && plan.whole.contains(volume.database)) volumes.insert(volume.name);
    }
  }
  return volumes;
}

Status check_undisputed(admin::Desk& desk, const std::set<std::string>& volumes) {
  desk.say("The copies of these databases are not known to be equal, so they are compared first");
  std::map<std::string, std::uint64_t> disputed_bytes;
  auto count = [&](const inspect::Finding& finding) {
    if (is_dispute(finding)) disputed_bytes[finding.volume] += finding.length;
  };
  std::optional<inspect::Verification> verification;
  const auto outcome = desk.await<inspect::Outcome>([&](const auto& done) {
    verification.emplace(desk.env(), desk.config(), volumes,
                         inspect::CheckOptions{.is_quick = true},
                         inspect::Verification::Events{count, done});
  });
  if (!disputed_bytes.empty()) {
    const auto& [volume, bytes] = *disputed_bytes.begin();
    return fail(
        "the copies of {0} differ in {1}, so no undo snapshot could keep what is served now. "
        "Settle the dispute as docs/runbook.md#copies-disputed says. Or else write the ranges that "
        "`tidemark verify --volume {0}` lists once more, through the export. Then run this again",
        volume, config::format_size(bytes));
  }
  if (outcome.has_finished) return {};
  return fail("the copies could not be compared: {}", outcome.problems.back());
}

}  // namespace tidemark::restore
