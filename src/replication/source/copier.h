// The first copy of a volume that is added to a running shard: writes its content over itself, so
// that it goes through the journal like any other write and no commit has to wait for it.
//
// Invariant: it never writes where a client's write may have come between its read and its write.
// That write is in the journal anyway.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/ids.h"
#include "env/env.h"
#include "nbd/backend.h"

namespace tidemark::source {

class Copier {
 public:
  struct Events {
    std::move_only_function<bool()> may_go_on;  // False while it would add to a backlog.
    Callback<std::uint64_t> on_copied;  // All before this is durably journaled. May destroy this.
    // After a bad block failed a read, and to bring what follows into the cache.
    Callback<env::Range, Callback<Result<Bytes>>> read_marking;
  };

  Copier(env::Env env, VolumeId id, std::shared_ptr<nbd::Export> volume, std::uint64_t from,
         Events events);

  // The export that clients must use while this lives. It may outlive it.
  std::shared_ptr<nbd::Export> watched();
  // The volume has grown. Exports that are open stay watched.
  void widen(std::shared_ptr<nbd::Export> volume);

 private:
  class Watched;
  struct Writes {
    std::map<std::uint64_t, env::Range> open;  // Not yet answered, by number.
    std::uint64_t last_number = 0;
    std::uint64_t refused_from = UINT64_MAX;  // It may have been left alone, so the copy goes back.
    std::optional<std::vector<env::Range>> noted;  // While it reads: all that were open meanwhile.
  };

  void step();
  void report();
  void on_run(const nbd::Run& run);
  void read();
  // Empty `data` stands for zeroes.
  void rewrite(env::Range range, ByteView data);
  void try_again();

  const env::Clock& clock_;
  VolumeId id_;
  std::shared_ptr<nbd::Export> volume_;
  std::uint64_t at_;
  std::uint64_t reported_;
  Events events_;
  std::shared_ptr<Writes> writes_ = std::make_shared<Writes>();
  std::uint64_t relied_on_ = 0;  // The last of the clients' writes that may have been left alone.
  std::uint64_t data_end_ = 0;   // Up to here it does not look for holes.
  std::uint64_t cached_end_ = 0;
  std::set<std::uint64_t> unanswered_;  // The offsets of its own writes.
  Nanos patient_from_ = Nanos::min();   // Until then no read waits for a bad block to be mended.
  bool is_at_end_ = false;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::source
