#include "admin/removed_since.h"

#include "group/lines.h"

namespace tidemark::admin {
namespace {
constexpr group::Lines::Patience kPatience{.in_all = 1s, .stall_grace = wire::kStallGrace};
}

Result<group::Edition> latest_edition(Desk& desk, const std::string& site) {
  group::Lines lines(desk.env());
  const auto replies = desk.await<group::Replies>(
      [&](auto done) { lines.ask(desk.config().nodes_of(site), {}, kPatience, std::move(done)); });
  if (replies.empty()) return fail("no node of site {} answers", site);
  const group::Edition* latest = group::latest_in(replies);
  return latest != nullptr ? *latest : group::Edition{};
}

}  // namespace tidemark::admin
