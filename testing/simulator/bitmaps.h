// Remembers what snapshots have shown, and checks that the bitmap between any two names every byte
// in which they differ.
#pragma once

#include "simulator/cluster.h"
#include "undo/history.pb.h"

namespace tidemark::simulator {

class Bitmaps {
 public:
  using Snapshot = history::proto::NamedSnapshot;

  explicit Bitmaps(Cluster& cluster) : cluster_(cluster) {}

  void on_read(const std::string& node, const Snapshot& snapshot, const std::string& volume,
               const Bytes& content);

 private:
  struct Seen {
    Snapshot snapshot;
    Bytes content;
  };

  void check(const std::shared_ptr<nbd::Bitmap>& bitmap, const std::string& what,
             const Seen& earlier, const Seen& later, std::uint64_t from);

  Cluster& cluster_;
  std::map<std::string, std::map<std::uint64_t, Seen>> seen_;  // By volume, and by id.
  Lifetime lifetime_;
};

}  // namespace tidemark::simulator
