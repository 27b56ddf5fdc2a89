// The way from where the standby is to where a shard's present tails begin. It leads through the
// tails that were fenced when its node restarted or was taken over, so that a shard is mirrored
// again without waiting for the standby. Destroying it cancels it.
//
// Invariants:
//  - An earlier tail counts only as far as the shard's disk went on from it. A power cut may have
//    taken the rest, and other records then have those positions.
//  - No trail crosses a change of the terms, which only the shard's own node can tell the standby.
#pragma once

#include <list>

#include "mirror/collector.h"

namespace tidemark::mirror {

// Stands for all that a stand-in takes as given: the layout, and who the standby is.
std::uint64_t sum_of(const ship::Terms& terms, const std::vector<std::string>& standby_nodes);

// The trail of the key that replaces `last`, whose own tails become earlier ones.
std::optional<proto::Trail> trail_after(const ShardKey& last, const store::Store& store,
                                        std::uint64_t epoch);

// Who wrote the record that ends at `lsn`, from where the key's trail begins.
std::uint64_t incarnation_at(const ShardKey& key, Lsn lsn);

class Trail {
 public:
  // Neither event may destroy it, or call note_delivered().
  Trail(env::Env env, proto::Trail trail, const ship::VolumeSizes& volumes,
        const std::function<void()>& on_change,
        const std::function<void(std::vector<Record>)>& on_records = {});

  Lsn floor() const { return Lsn{head_.floor()}; }
  // The standby has all before this. None until it, or the oldest tail, has said so.
  std::optional<Lsn> delivered() const;
  void note_delivered(Lsn lsn);
  // The first record from there on that no earlier tail in reach holds.
  Lsn end() const;
  int earlier_tails() const { return static_cast<int>(earlier_.size()); }
  void forget_earlier_tails() { earlier_.clear(); }
  // For a key that names the store's durable position.
  proto::Trail for_key(const store::Store& store) const;

  // As Collector's.
  bool fetch(Lsn from);
  std::string problem(Lsn from) const;

 private:
  struct Earlier {
    proto::Trail::Earlier named;
    std::unique_ptr<Collector> collector;
    Lsn end() const { return Lsn{named.end()}; }
  };

  void learn_from_oldest();

  proto::Trail head_;  // Without its lists.
  std::list<Earlier> earlier_;
  bool knows_delivered_;
};

}  // namespace tidemark::mirror
