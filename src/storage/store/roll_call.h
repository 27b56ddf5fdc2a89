// Keeps a store from writing to a file or device that belongs to something else, as when device
// names change places. Whether a file has the right content is for its checksums to say. Blocks.
#pragma once

#include <map>
#include <set>
#include <string>

#include "store/store.h"
#include "store/volume.h"

namespace tidemark::store {

// A file in the store's folder. The store leaves it when it takes a volume as it is, for whoever
// must then compare that with the other copies.
inline constexpr const char* kWasTrusted = "was-trusted";

class RollCall {
 public:
  // Reads the operator's marks in `folder`, each of which says to take one volume as it is.
  // `intents` are those that a crash has left.
  static Result<RollCall> begin(env::Env env, const std::string& folder,
                                const pb::Superblock& superblock, std::span<const Intent> intents);
  // Durably, and whether needed or not, so that none excuses a later mistake.
  static Status remove_marks(env::Disk& disk, const std::string& folder);

  static std::uint64_t identity_from(const std::string& words);  // Of env::File::identity().
  // Null for a new volume.
  const pb::Volume* known(const std::string& name) const;
  bool is_trusted(const std::string& name) const;
  struct Found {
    std::uint64_t identity = 0;
    bool has_other_content = false;  // So blocks with no checksum yet cannot be believed.
  };
  // Or refuses the file. Writes nothing.
  Result<Found> check(const VolumeSpec& spec, const std::string& path, Volume& volume) const;
  // For a file that check() has taken, so that it need not be doubted while it stays attached.
  void note_attachment(Volume& volume) const;
  static std::string attachment_name(std::uint64_t serial);  // Of that note, beside the checksums.
  // Gives checksums to blocks that check() will look at.
  static Status adopt_sample(Volume& volume);

 private:
  RollCall(env::Disk& disk, std::string folder) : disk_(&disk), folder_(std::move(folder)) {}

  env::Disk* disk_;
  std::string folder_;
  std::map<std::string, pb::Volume> known_;
  std::map<std::uint64_t, std::string> owners_;  // By identity.
  std::set<std::string> marks_;
  std::map<std::uint64_t, SumRuns> written_;  // By serial.
};

}  // namespace tidemark::store
