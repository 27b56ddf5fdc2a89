// Checks, as a store opens, that each volume still has the file or device that it had. Blocks.
#pragma once

#include <map>
#include <set>
#include <string>

#include "store/store.h"
#include "store/superblock.pb.h"

namespace tidemark::store {

class RollCall {
 public:
  // Reads the operator's marks in `folder`, each of which says that one volume has been moved.
  static Result<RollCall> begin(env::Env env, const std::string& folder,
                                const pb::Superblock& superblock);

  // Null for a new volume.
  const pb::Volume* known(const std::string& name) const;
  // Gives the identity to store, or refuses the file.
  Result<std::uint64_t> check(const VolumeSpec& spec, const std::string& path,
                              env::File& file) const;
  // Removes the marks, durably and whether needed or not, so that none excuses a later mistake.
  Status end() const;

 private:
  RollCall(env::Env env, std::string folder) : env_(env), folder_(std::move(folder)) {}

  env::Env env_;
  std::string folder_;
  std::map<std::string, pb::Volume> known_;
  std::map<std::uint64_t, std::string> owners_;  // By identity.
  std::set<std::string> marks_;
};

}  // namespace tidemark::store
