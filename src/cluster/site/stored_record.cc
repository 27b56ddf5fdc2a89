#include "site/stored_record.h"

#include <cerrno>

#include "site/continuity.h"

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

// The leader marks the record before it notes a break.
void read_record_as_evidence(env::Etcd& etcd, const Lifetime& lifetime,
                             Callback<Result<StoredRecord>, bool> done) {
  const auto stored = std::make_shared<Result<StoredRecord>>();
  auto read = [&etcd, &lifetime, stored](Callback<> then) {
    read_record(etcd, lifetime.guard([stored, then = std::move(then)](auto found) mutable {
      *stored = std::move(found);
      then();
    }));
  };
  auto judge = [stored, done = std::move(done)](const Result<Doubt>& doubt) mutable {
    if (*stored && !doubt) *stored = std::unexpected(doubt.error());
    done(*stored, !*stored || !doubt->is_noted() || wire::is_refilled((*stored)->record));
  };
  read_as_evidence(etcd, lifetime.guard(read), lifetime.guard(std::move(judge)));
}

}  // namespace tidemark::site
