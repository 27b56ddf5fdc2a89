// What a source shard does before it appends anything: gets back from its neighbours the records
// that a power cut took from its journal, and then makes its key ALONE, which unseals it.
//
//   The key is                          | Before it is replaced, the disk
//   ------------------------------------|-----------------------------------------------------
//   ALONE, absent, or of an older epoch | needs nothing
//   MIRRORED or TAKING_OVER             | gets what the neighbours hand over within a second
//   SEALED                              | holds all up to the seal, while a neighbour may have it
//
// A disk that lacks what it had once made durable is old or empty, and leaves the key alone.
#pragma once

#include <deque>

#include "mirror/collector.h"

namespace tidemark::mirror {

class Homecoming {
 public:
  // One of them is called, once. Neither may destroy this object before it returns.
  struct Events {
    Callback<> on_home;
    Callback<> on_lost;
    // The disk is sound, but lacks sealed records that no neighbour has either. Says which has not.
    Callback<std::string> on_stranded;
  };

  // `peers` are the site's other nodes. A neighbour that is none of them has left with its copy.
  Homecoming(env::Env env, store::Store& store, ship::Terms terms, std::vector<std::string> peers,
             Events events);

  void on_store_progress();
  std::string problem() const;

 private:
  void read();
  void on_key(KeyState key);
  void collect();
  void await_tails();
  void put_back();
  void claim();
  void retry(const Error& error);
  void finish(Callback<>& event);
  bool lacks_sealed_records() const;
  ship::VolumeSizes open_volumes() const;

  env::Env env_;
  store::Store& store_;
  ship::Terms terms_;
  std::vector<std::string> peers_;
  Events events_;
  KeyState key_;
  std::unique_ptr<Collector> collector_;
  Nanos patient_until_{};
  std::optional<Nanos> stranded_at_;
  std::deque<Record> fetched_;
  bool is_putting_back_ = false;  // The store writes as the incarnation that the key names.
  bool awaits_store_ = false;
  std::string etcd_problem_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::mirror
