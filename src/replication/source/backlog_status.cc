#include "source/backlog_status.h"

#include <cerrno>

#include "ship/resume.h"
#include "wire/pack.h"

namespace tidemark::source {

void describe_backlog(const ship::Outbox& outbox, admin::proto::ShardStatus& status) {
  status.set_saved_bytes(outbox.summary().saved_bytes);
  status.set_spooled_bytes(outbox.spool().disk_bytes());
  if (const auto failure = outbox.failure()) {
    status.set_backlog_problem(fmt::format(
        "cannot save its backlog ({}), so {}, and it goes on by itself", failure->message,
        failure->code == ENOSPC
            ? "after a restart it may have to read its volumes in full. Free space"
            : "writes wait once its journal is full. Mend that folder or its disk"));
  }
  const auto memo = wire::unpack<ship::proto::Comparison>(outbox.summary().memo);
  if (memo && memo->has_parent() && memo->parent().lsn() != ship::kNoParentLsn) {
    *status.mutable_parent_position() = memo->parent();
  }
}

}  // namespace tidemark::source
