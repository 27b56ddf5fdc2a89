#include "admin/removed_since.h"

#include "group/lines.h"

namespace tidemark::admin {
namespace {
constexpr group::Lines::Patience kPatience{.in_all = 1s, .stall_grace = wire::kStallGrace};
}

Result<group::DatabaseOf> removed_since(Desk& desk, const std::string& site, std::uint64_t epoch,
                                        std::uint64_t cut) {
  group::Lines lines(desk.env());
  const auto replies = desk.await<group::Replies>(
      [&](auto done) { lines.ask(desk.config().nodes_of(site), {}, kPatience, std::move(done)); });
  if (replies.empty()) return fail("no node of site {} answers", site);
  const group::Edition* latest = group::latest_in(replies);
  return latest != nullptr ? group::removed_since(*latest, epoch, cut) : group::DatabaseOf{};
}

}  // namespace tidemark::admin
