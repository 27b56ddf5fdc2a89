// Follows changes of owner in a serving shard's export names; see journal/decisions/move.md.
//
// A database's engine may outlive the host that it lost, and still reach the volumes on others. So
// each partner, a shard that shares a database with the one that moved, renames those volumes.
//
// Invariant: a new owner gives no client a volume until every partner in that volume's database has
// ended its clients and stored new names.
#pragma once

#include <map>
#include <set>

#include "node/role.h"
#include "status/survey.h"

namespace tidemark::node {

class Renaming {
 public:
  explicit Renaming(Copy& copy);

  // Call whenever the record or the config has changed. If that changes the state, it gives the
  // volumes that need new names. Store those with the state, and then call on_stored().
  std::optional<std::set<std::string>> follow();
  void on_stored();
  void cancel();

  std::string why_refused(const std::string& volume) const;  // Empty if it is not.
  void describe(admin::proto::ShardStatus& status) const;

 private:
  const proto::Renaming& stored() const;
  bool awaits(const std::string& partner) const;
  void find_partners();
  void ask_partners();
  void on_answers(const status::Answers& answers);

  Copy& copy_;
  std::map<std::string, std::set<std::string>> shared_with_;  // Own volumes, by partner.
  std::set<std::string> unstored_;                            // Volumes.
  int stores_under_way_ = 0;
  std::optional<status::Survey> survey_;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::node
