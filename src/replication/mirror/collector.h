// Fences the tails that a shard's key names, and fetches their records. It keeps trying the
// neighbours that do not answer. Destroying it cancels it.
#pragma once

#include <list>

#include "env/dialer.h"
#include "mirror/run.h"
#include "mirror/shard_key.h"
#include "ship/cut_list.h"

namespace tidemark::mirror {

class Collector {
 public:
  // The first two may destroy the collector.
  struct Events {
    Callback<> on_change;  // A neighbour has answered, or a fetch has failed.
    Callback<std::vector<Record>> on_records;
    std::function<Status(const Record&)> check;  // If set. A record that fails it ends the fetch.
  };

  Collector(env::Env env, const ShardKey& shard_key, ship::VolumeSizes volumes, Events events);

  // The others count as having lost their copies. Call it before any can have answered.
  void give_up_all_but(const std::vector<std::string>& nodes);

  bool has_all_answers() const;
  bool has_all_tails() const;
  // The furthest end, and the furthest mark of the shard's own disk, in the tails so far.
  Lsn end() const { return furthest(&proto::Tail::end); }
  Lsn durable() const { return furthest(&proto::Tail::durable); }
  std::optional<Lsn> begin() const;  // The earliest.
  Lsn end_from(Lsn from) const;      // How far they hold every record from there on.
  void add_cuts(const ShardKey& seal, ship::CutList& cuts) const;  // As take_cuts() does.
  // Gives the tails those of a stand-in's anchors that they lack, if their neighbours take any.
  void tell_cuts(const ShardKey& seal, const ship::CutList& cuts);
  // Which neighbour is missing, and why. Empty if none is.
  std::string problem() const;

  // Asks for some records that begin at `from`, unless a fetch is under way. False if no
  // neighbour that has answered holds them. With no `bytes`, the neighbour chooses how many.
  bool fetch(Lsn from, std::uint64_t bytes = 0);

 private:
  struct Neighbour {
    proto::TailName name;
    std::unique_ptr<env::Dialer> dialer;
    bool is_lost = false;
    std::optional<proto::Tail> fenced;
    std::string problem = "has not answered";
    std::optional<Lsn> asked;
    std::optional<std::uint64_t> next_cut;  // To tell it on this channel, if it takes any.
  };

  void on_message(Neighbour& neighbour, const env::Message& message);
  void hang_up(Neighbour& neighbour, const Error& reason);
  void on_close(Neighbour& neighbour, const Error& reason);
  Lsn furthest(std::uint64_t (proto::Tail::*mark)() const) const;

  ship::VolumeSizes volumes_;
  Events events_;
  std::list<Neighbour> neighbours_;
};

}  // namespace tidemark::mirror
