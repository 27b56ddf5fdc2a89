#include "site/stored_record.h"

#include <cerrno>

namespace tidemark::site {

void read_record(env::Etcd& etcd, Callback<Result<StoredRecord>> done) {
  etcd.get_latest(kRecordKey, [done = std::move(done)](const Result<env::Entry>& entry) mutable {
    if (!entry) return done(std::unexpected(entry.error()));
    if (entry->value.empty()) return done(StoredRecord{.revision = entry->revision});
    const auto record = wire::parse_record(entry->value);
    if (!record) return done(std::unexpected(Error{record.error().message, EBADMSG}));
    done(StoredRecord{*record, entry->revision});
  });
}

}  // namespace tidemark::site
