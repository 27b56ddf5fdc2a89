#include "history/undo_expiry.h"

#include <algorithm>

#include "history/snapshot_list.h"
#include "ship/half_rollback.h"

namespace tidemark::history {
namespace {
constexpr Nanos kInterval = 10s;
}

bool UndoExpiry::allows(const proto::NamedSnapshot& about) {
  if (!ship::is_name_of_an_undo(about.name())) return true;
  Inquiry& inquiry = inquiries_[about.id()];
  if (!inquiry.is_free && env_.clock.steady() >= inquiry.again_at) ask(about, inquiry);
  if (!inquiry.is_free) return false;
  inquiries_.erase(about.id());
  return true;
}

void UndoExpiry::ask(const proto::NamedSnapshot& about, Inquiry& inquiry) {
  config::Config others = config_;
  std::erase_if(others.shards, [&](const auto& shard) {
    return shard.first == shard_ || std::ranges::count(about.shards(), shard.first) == 0;
  });
  inquiry.is_free = others.shards.empty();
  if (inquiry.is_free) return;
  inquiry.again_at = Nanos::max();
  auto judge = [this, &inquiry, id = about.id()](const Answers& answers) {
    const SnapshotList list = list_snapshots(inquiry.lines->all(), answers);
    auto is_needed = [&](const SnapshotStatus& one) {
      return one.about.id() == id && one.about.is_pledged();
    };
    inquiry.is_free = list.silent_shards.empty() && std::ranges::none_of(list.snapshots, is_needed);
    inquiry.again_at = env_.clock.steady() + kInterval;
  };
  proto::Request request;
  request.set_lists_snapshots(true);
  inquiry.lines.emplace(env_, others, std::vector{site_}).describe(judge, request);
}

}  // namespace tidemark::history
