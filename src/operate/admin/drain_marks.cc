#include "admin/drain_marks.h"

#include <algorithm>

#include "config/quantity.h"
#include "group/marks.h"

namespace tidemark::admin {
namespace {

constexpr Nanos kPollInterval = 50ms;
constexpr Nanos kPatience = 10s;
constexpr group::Lines::Patience kAnswerPatience{.in_all = 1s};

}  // namespace

std::set<std::string> drained_nodes_in(const status::Answers& answers) {
  std::set<std::string> nodes;
  for (const auto& [node, answer] : answers.nodes) {
    nodes.insert(answer.drained_nodes().begin(), answer.drained_nodes().end());
  }
  return nodes;
}

Status mark_drained(Desk& desk, const std::string& site, const std::set<std::string>& nodes,
                    bool is_drained) {
  const std::vector<std::string> all = desk.config().nodes_of(site);
  for (const std::string& node : nodes) {
    if (std::ranges::count(all, node) > 0) continue;
    return fail("site {} has no node {}", site, config::quote(node));
  }
  auto is_as_wanted = [&](const group::Rosters& rosters, const std::string& node) {
    return group::is_marked(rosters, node, group::Mark::DRAINED) == is_drained;
  };
  auto has_them = [&](const auto& reply) {
    const group::Rosters theirs = group::unpack_rosters(reply.second.rosters());
    return std::ranges::all_of(nodes, std::bind_front(is_as_wanted, std::cref(theirs)));
  };
  group::Lines lines(desk.env());
  group::Rosters known;
  group::proto::Request request;
  request.mutable_known()->set_epoch(UINT64_MAX);
  for (const Nanos deadline = desk.now() + kPatience;; desk.sleep(kPollInterval)) {
    auto replies = desk.await<group::Replies>(
        [&](auto done) { lines.ask(all, request, kAnswerPatience, std::move(done)); });
    std::erase_if(replies, [](const auto& reply) { return reply.second.is_searching(); });
    const std::size_t holders = std::ranges::count_if(replies, has_them);
    if (holders > 0 && (holders == replies.size() || desk.now() > deadline)) return {};
    if (desk.now() > deadline) return fail("no node of site {} has taken the mark", site);
    group::raise_by_replies(desk.env().network, known, replies);
    for (const std::string& node : nodes) {
      if (is_as_wanted(known, node)) continue;
      const auto mark =
          group::next_mark(desk.env().network, known, node, group::Mark::DRAINED, is_drained);
      TRY(mark);
      group::raise(known, *mark);
    }
    known.clear_all();
    request.set_rosters(known.SerializeAsString());
  }
}

}  // namespace tidemark::admin
