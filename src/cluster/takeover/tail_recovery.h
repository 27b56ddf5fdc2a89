// What a source shard does before it appends anything: gets back from its neighbours the records
// that a power cut took from its journal, and then makes its key ALONE, which unseals it.
//
//   The key is                          | Before it is replaced, the disk
//   ------------------------------------|-----------------------------------------------------
//   ALONE, absent, or of an older epoch | needs nothing
//   MIRRORED or TAKING_OVER             | gets what the neighbours hand over within a second
//   SEALED                              | holds all up to the seal, while a neighbour may have it
//   HANDING_OVER, or an earlier owner's | needs nothing
//   a later owner's                     | gives up, once the voters have decided that
//
// From the tails of its own seal, or one that it inherits, it first takes the cuts: tail_legacy.h.
// etcd may have forgotten a takeover, so it also gets what is in the fenced tails of its peers.
// The new key keeps the last one's tails on its trail. A disk that lacks what it had once made
// durable leaves the key alone.
//
// A shard that was mirrored is left sealed instead, and seals itself if need be. Its guard then
// goes from the seal straight to new mirrors, so that it can be stood in for whenever it crashes
// again.
#pragma once

#include <deque>

#include "mirror/collector.h"
#include "takeover/last_secret.h"
#include "wire/register.h"

namespace tidemark::takeover {

class TailLegacy;

class TailRecovery {
 public:
  // None may destroy this object before it returns. Each but the first three ends it.
  struct Events {
    std::function<std::vector<mirror::proto::Tail>()>
        fenced_tails;                  // As its peers have told of them.
    std::function<bool()> may_unseal;  // It has all that it can get. False ends it too.
    Callback<const mirror::ShardKey&> on_proposed_heir;  // Again and again.
    Callback<> on_home;
    Callback<wire::Owner> on_superseded;
    Callback<std::string> on_lacks;  // With who knows of a position that the disk lacks.
    // The disk is sound, but lacks sealed records that no neighbour has either. Says which has not.
    Callback<std::string> on_stranded;
  };

  // `peers` are the site's nodes. A neighbour that is none of them has left with its copy.
  TailRecovery(env::Env env, store::Store& store, const std::string& folder, ship::Terms terms,
               std::vector<std::string> peers, Events events);
  ~TailRecovery();

  void on_store_progress();
  const std::string& etcd_problem() const { return key_.problem(); }
  std::string problem() const;
  std::optional<env::Entry> standing_seal() const;  // Once it is home.
  std::unique_ptr<TailLegacy> take_legacy();  // The same. Null unless it found a seal with tails.

 private:
  const wire::Owner& owner() const { return wire::last_move(terms_.epoch, terms_.shard); }
  bool is_own(const mirror::ShardKey& key) const;
  void read();
  void on_key();
  mirror::ShardKey tails_to_collect() const;
  Status check_is_own(const mirror::Record& record) const;
  void come_home();
  void collect();
  void await_tails();
  void put_back();
  void claim();
  bool may_stay_sealed() const;
  void finish();
  void accuse(const std::string& who);
  bool lacks_sealed_records() const;
  ship::VolumeSizes open_volumes() const;

  env::Env env_;
  store::Store& store_;
  ship::Terms terms_;
  std::vector<std::string> peers_;
  Events events_;
  wire::Register<mirror::ShardKey> key_;
  std::unique_ptr<mirror::Collector> collector_;
  std::unique_ptr<TailLegacy> legacy_;
  std::uint64_t last_run_ = 0;  // The incarnation of the disk's last record.
  Nanos patient_until_{};
  std::optional<Nanos> stranded_at_;
  std::deque<mirror::Record> fetched_;
  bool is_putting_back_ = false;      // The store writes as that incarnation.
  bool has_given_a_turn_ = false;     // To a stand-in.
  bool has_heard_its_tails_ = false;  // All that the key names.
  bool awaits_store_ = false;
  std::unique_ptr<env::Timer> timer_;
  LastSecret last_secret_;
  Lifetime lifetime_;
};

}  // namespace tidemark::takeover
