// Answers the other copies of a shard, in whatever role this one is. Loop thread only.
#pragma once

#include <list>

#include "compare/answerer.h"
#include "repair/copy.h"
#include "wire/callers.h"

namespace tidemark::repair {

class Donor {
 public:
  // `compare_anew` calls back once that is durably owed.
  Donor(const Copy& copy, Callback<Callback<Status>> compare_anew);

 private:
  using Answer = Callback<Result<std::pair<proto::Reply, Bytes>>>;
  struct Fetch {
    Extent range;
    proto::Fetch order;
    Answer answer;
    Nanos deadline;
  };

  bool may_call(const env::Peer& peer) const;
  void on_request(wire::CallerId caller, const proto::Request& request);
  Status check(wire::CallerId caller, const proto::Request& request) const;
  void find(const Extent& range, const proto::Find& order, Answer answer);
  void serve_fetches();
  void read_for(Fetch fetch);
  void give_digests(VolumeId volume, const compare::proto::Question& question, Answer answer);
  void resend(const Extent& range, const proto::Resend& order, Answer answer);

  const Copy& copy_;
  Callback<Callback<Status>> compare_anew_;
  std::size_t open_ = 0;
  std::list<compare::Answerer> answerers_;
  std::list<Fetch> fetches_;  // Until the stream has brought what they ask for.
  // Where the stream last outlasted a fetch. It may itself be waiting for the answers.
  std::optional<Lsn> stood_still_at_;
  std::unique_ptr<env::Timer> fetch_timer_;
  wire::Callers<proto::Request> callers_;
  Lifetime lifetime_;
};

}  // namespace tidemark::repair
