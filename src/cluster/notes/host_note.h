// The shard's own host as a witness of its disk: a file outside the data folder that has a recent
// position of the journal. It is all that can tell an old disk after an outage in which no other
// machine heard of the writes. It only ever speaks against a disk, and no write waits for it.
#pragma once

#include "config/config.h"
#include "notes/notes.pb.h"
#include "store/store.h"

namespace tidemark::notes {

// Beside the node's socket. Empty if that is in the data folder, which would take the note back
// too.
std::string host_note_path(const config::Node& node, const std::string& shard);

class HostNote {
 public:
  HostNote(env::Env env, const store::Store& store, std::string path, const wire::Epoch& epoch,
           const std::string& shard);

  const std::string& path() const { return path_; }
  bool is_read() const { return is_read_; }
  bool objects() const { return objects_; }  // The disk had been further than it is.
  void tell(Lsn reached);                    // Which is durable.

 private:
  void save();

  env::Env env_;
  std::string path_;
  std::string identity_;  // Of the store and its tenure, within which positions only rise.
  bool is_read_ = false;
  bool objects_ = false;
  Lsn told_{};
  Lsn saved_{};
  bool is_saving_ = false;
  std::unique_ptr<env::Timer> rest_timer_;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::notes
