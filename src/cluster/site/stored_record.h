// The site record as etcd holds it.
#pragma once

#include "env/etcd.h"
#include "wire/record.h"

namespace tidemark::site {

inline constexpr const char* kRecordKey = "record";

struct StoredRecord {
  wire::SiteRecord record;  // If there is none: blank, which is lower than any other.
  env::Revision revision{};

  bool exists() const { return record.has_epoch(); }
};

// A record that this build cannot read gives code EBADMSG.
void read_record(env::Etcd& etcd, Callback<Result<StoredRecord>> done);
// The same, and whether etcd may have forgotten what only a node that is away knows. `lifetime`
// guards `done`.
void read_record_as_evidence(env::Etcd& etcd, const Lifetime& lifetime,
                             Callback<Result<StoredRecord>, bool> done);

}  // namespace tidemark::site
