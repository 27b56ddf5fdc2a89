// The other copies of a shard, in both sites, and asking them in turn. Loop thread only.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "repair/copy.h"
#include "wire/caller.h"

namespace tidemark::repair {

using Line = wire::Caller<proto::Request, proto::Reply>;

class Peers {
 public:
  explicit Peers(const Copy& copy);

  // The nearest first, but those that are down last.
  std::vector<std::string> nodes() const;
  // It did not answer the last request in time.
  bool is_down(const std::string& node) const { return down_.contains(node); }
  void note_silence(const std::string& node);
  void note_gift() { help_.given_at = copy_.env.clock.steady(); }  // Of a block that was lacking.
  store::Store::Mender::Help help() const { return help_; }
  // Channels open when they are needed, and close when they are idle. `done` may never run.
  void ask(const std::string& node, const Extent& range, proto::Request request,
           Callback<Result<Line::Answer>> done);

 private:
  const Copy& copy_;
  std::map<std::string, std::unique_ptr<Line>> lines_;
  std::vector<std::unique_ptr<Line>> closed_;  // They still report their failures.
  std::set<std::string> down_;
  store::Store::Mender::Help help_;
  std::unique_ptr<env::Timer> idle_timer_;
};

// Puts one request to each peer until the answers are enough. A slow peer does not hold back the
// next, and one that is known to be down is hardly waited for. Destroying it cancels it.
class Canvass {
 public:
  // Is given an answer, and calls back with whether that was enough.
  using Use = Callback<Line::Answer, Callback<bool>>;

  // `done` is told whether any peer answered, and may destroy this.
  Canvass(env::Loop& loop, Peers& peers, const Extent& range, proto::Request request, Use use,
          Callback<bool> done);

 private:
  void ask_next();
  void on_timer();
  void settle(bool is_enough);
  void finish();

  Peers& peers_;
  Extent range_;
  proto::Request request_;
  Use use_;
  Callback<bool> done_;
  std::deque<std::string> unasked_;
  std::set<std::string> awaited_;
  std::size_t in_use_ = 0;
  Nanos waited_{};  // Since the last was asked.
  bool has_answer_ = false;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::repair
