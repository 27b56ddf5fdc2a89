#include "history/backup_orders.h"

#include "history/backup_id.h"
#include "ship/half_rollback.h"

namespace tidemark::history {
namespace {

Result<proto::NamedSnapshot> plain_snapshot(const proto::NamedSnapshot& asked) {
  if (asked.lock_ms() != 0) return fail("only an operator's key may lock a snapshot");
  if (ship::is_name_of_an_undo(asked.name())) return fail("that name is for a rollback");
  proto::NamedSnapshot about;
  about.set_name(asked.name());
  about.set_id(asked.id());
  *about.mutable_point() = asked.point();
  about.set_keep_ms(asked.keep_ms());
  *about.mutable_databases() = asked.databases();
  *about.mutable_shards() = asked.shards();
  about.set_is_expendable(asked.is_expendable());
  return about;
}

}  // namespace

Result<proto::Request> narrow_for_backup(const proto::Request& request, const std::string& key,
                                         const Shelf& shelf) {
  auto check_own = [&](std::uint64_t id) {
    return id == as_backup_id(id, key) ? shelf.check_made_by(key, {id})
                                       : fail("that snapshot is another key's");
  };
  proto::Request narrow;
  narrow.set_confirms_later(request.confirms_later());
  const proto::Pin& pin = request.pin();
  if (request.has_hold()) {
    narrow.set_hold(true);
  } else if (pin.is_lasting() && pin.has_back_to()) {
    narrow.mutable_pin()->set_is_lasting(true);
    *narrow.mutable_pin()->mutable_back_to() = pin.back_to();
  } else if (pin.is_lasting() && pin.has_not_before()) {
    narrow.mutable_pin()->set_is_lasting(true);
    *narrow.mutable_pin()->mutable_not_before() = pin.not_before();
  } else if (request.has_keep_snapshot()) {
    auto about = plain_snapshot(request.keep_snapshot());
    TRY(about);
    TRY(check_own(about->id()));
    *narrow.mutable_keep_snapshot() = std::move(*about);
  } else if (request.has_confirm_snapshot()) {
    TRY(check_own(request.confirm_snapshot()));
    narrow.set_confirm_snapshot(request.confirm_snapshot());
  } else if (request.has_delete_snapshots()) {
    proto::DeleteSnapshots& order = *narrow.mutable_delete_snapshots() = request.delete_snapshots();
    order.clear_ids();
    for (const std::uint64_t id : request.delete_snapshots().ids()) {
      if (check_own(id)) order.add_ids(id);
    }
  } else {
    return fail("a backup key may only make and end its own snapshots");
  }
  return narrow;
}

}  // namespace tidemark::history
