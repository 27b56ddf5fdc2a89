// One run of `tidemark restore-backup`: overwrites some databases at the source with a backup of
// them. It takes the steps of a rollback, but for the snapshots, and sends the data itself. So no
// client, cut or handover has a database that is part old and part new. It waits at the desk.
//
// Running it again is always safe, with any backup.
#pragma once

#include "restore/backup_upload.h"
#include "restore/rollback.h"

namespace tidemark::restore {

struct BackupOrder {
  std::string site;  // The source.
  std::set<std::string> databases;
  bool without_standby = false;  // It is gone, so nothing waits for its commits.
};

// `backup` has every volume of those databases. The desk has the source's etcd.
Status restore_backup(admin::Desk& desk, const BackupOrder& order, const Backup& backup,
                      const RollbackEvents& events, Progress& progress);

}  // namespace tidemark::restore
