// Judges changes of owner within an epoch, by what clients are answered and by nothing else.
//
// Once a part is answered for by another node than before, every export name under which its
// database was used beside the old owner is dead, on every host. No request that is sent under a
// dead name may succeed. Stale clients go on trying them, on their old connections and on new ones.
#pragma once

#include "simulator/history.h"
#include "simulator/hosts.h"

namespace tidemark::simulator {

// One client's use of one part on one run of a node.
struct Tenancy {
  std::uint64_t epoch = 0;
  Part part;
  std::string node;
  std::uint64_t node_starts = 0;
  Nanos opened{};
  std::vector<std::string> names;                     // One for each volume.
  std::vector<std::shared_ptr<nbd::Export>> exports;  // If the client left them for a new owner.
  History::Prefix answered = 0;
  std::optional<History::Prefix> kept;  // By whoever served the part next.
  bool may_be_refused = false;
};

// It may end one tenancy of each part of the shard's databases.
struct ExpectedMove {
  std::string shard;
  const Parts* parts = nullptr;  // That there were. Null while its command runs.
  bool was_refused = false;      // So it may end none after all.
  std::set<std::string> ended;
};

class Ownership {
 public:
  Ownership(Hosts& hosts, Callback<const std::string&> report);

  // --- For clients. A tenancy lasts as long as this object.
  Tenancy& begin_tenancy(std::uint64_t epoch, const Part& part, const std::string& node);
  void note_reopened(const Tenancy& tenancy, History::Prefix kept);
  // For a request that is sent now. Call the result if it succeeds, however late.
  Callback<> on_success(Tenancy& tenancy, History::Prefix written = 0);
  bool excuse_refusal(Tenancy& tenancy);
  void close_stale_connections(const std::string& part);

  ExpectedMove& expect_move(const std::string& shard);  // An operator is about to order that.
  // Every stale client of the node sends at once, as queued requests do when a machine wakes.
  void pester(const std::string& node);
  std::uint64_t changes_of_owner() const { return changes_of_owner_; }  // Counted by part.

 private:
  using InEpoch = std::pair<std::uint64_t, std::string>;
  struct Reign {
    std::string node;
    Nanos first_answer{};
    Nanos last_request{};  // Of those that were answered.
  };

  void note_success(const Tenancy& tenancy, Nanos sent);
  void check_is_alive(const Tenancy& tenancy, const std::string& name, const std::string& node,
                      Nanos sent);
  void check_is_kept(const Tenancy& tenancy);
  void end_reign(const Reign& old, const Tenancy& heir);
  void keep_pestering();
  void pester(Tenancy& stale, const std::string& node);

  Hosts& hosts_;
  Callback<const std::string&> report_;
  fake::Random random_{1};  // Its own, so that it leaves the run's other draws as they are.
  std::deque<Tenancy> tenancies_;
  std::vector<Tenancy*> stale_;
  std::map<InEpoch, Reign> reigns_;      // By part.
  std::map<InEpoch, Nanos> dead_since_;  // By export name.
  std::deque<ExpectedMove> expected_moves_;
  std::uint64_t changes_of_owner_ = 0;
  Lifetime lifetime_;
};

}  // namespace tidemark::simulator
