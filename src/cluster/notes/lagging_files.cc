#include "notes/lagging_files.h"

#include "notes/etcd_note.h"
#include "site/continuity.h"
#include "site/stored_record.h"

namespace tidemark::notes {
namespace {

using NodeOfShard = std::map<std::string, std::string>;

struct Keys {
  Result<site::StoredRecord> stored;
  Result<std::map<std::string, env::Entry>> notes;
};

Result<NodeOfShard> find_lagging(Keys& keys, const Result<site::Doubt>& doubt, std::uint64_t epoch,
                                 const std::set<std::string>& shards) {
  TRY(doubt);
  TRY(keys.stored);
  TRY(keys.notes);
  const bool is_first_etcd = doubt->is_noted() && keys.stored->record.refills() == 0;
  NodeOfShard lagging;
  for (const std::string& shard : shards) {
    const env::Entry& entry = (*keys.notes)[note_key_of(shard)];
    const auto note = wire::unpack<mirror::proto::StoredNote>(entry.value);
    const bool is_doubted = !is_first_etcd && doubt->covers(entry.revision);
    const bool has_served = note && note->epoch() == epoch;
    const bool is_of_an_earlier_release = has_served && note->node().empty();
    if (is_doubted || is_of_an_earlier_release || (has_served && note->files_lag())) {
      lagging[shard] = has_served && !is_of_an_earlier_release ? note->node() : "its node";
    }
  }
  return lagging;
}

}  // namespace

void read_lagging_files(env::Etcd& etcd, std::uint64_t epoch, const std::set<std::string>& shards,
                        Callback<Result<NodeOfShard>> done) {
  const auto keys = std::make_shared<Keys>();
  auto read = [&etcd, keys](Callback<> then) {
    site::read_record(etcd, [&etcd, keys, then = std::move(then)](auto stored) mutable {
      keys->stored = std::move(stored);
      etcd.get_prefix(note_key_of(""), [keys, then = std::move(then)](auto notes) mutable {
        keys->notes = std::move(notes);
        then();
      });
    });
  };
  site::read_as_evidence(etcd, read, [=, done = std::move(done)](const auto& doubt) mutable {
    done(find_lagging(*keys, doubt, epoch, shards));
  });
}

}  // namespace tidemark::notes
