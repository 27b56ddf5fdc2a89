// Notices that this machine's clocks have stood still, as in a frozen virtual machine: by two other
// nodes' boot clocks, by the wall clocks of etcd's members, and by a forward step of its own.
// Loop thread only.
//
// Invariant: an age stands only if another machine's clock has been read since the question, and
// such readings span that age without a jump. A wall clock may also step for other reasons. So this
// measures nothing: it only puts ages in doubt. The last jump and the readings are kept in a file,
// as ages outlast the process.
#pragma once

#include <list>
#include <map>

#include "node/peer_clocks.h"
#include "status/admin.pb.h"

namespace tidemark::node {

class LostTime {
 public:
  // The references outlive it. Reads the file, which blocks.
  LostTime(env::Env env, const config::Config& config, const config::Node& self);

  // Reads the other clocks anew. `done` runs within half a second, and may not destroy this.
  void compare(Callback<> done);
  // An age of this much or more is in doubt. It is zero if no other clock was read since then.
  std::optional<Nanos> doubted_from(Nanos asked_at) const;
  void doubt_ages(admin::proto::NodeStatus& status, Nanos asked_at) const;

 private:
  // Another clock showed under `time` when this machine's boot clock showed `at`.
  struct Reading {
    Nanos time{};
    Nanos at{};

    // The two clocks' speeds differ by at most one part in `divisor`.
    bool is_outrun_by(Nanos later_time, Nanos now, std::int64_t divisor) const;
  };
  struct Track {
    Reading tightest;  // Since the last jump, so that short freezes add up.
    Nanos read_at{};

    // False if that clock, which showed `time` and under `next`, has jumped ahead.
    bool follow(Nanos time, const Reading& next, Nanos now, std::int64_t divisor);
  };
  struct Peer {
    std::uint64_t boot_id = 0;
    Track track;
  };
  struct Member {
    std::optional<Track> track;
    std::optional<Nanos> asked_at;  // Until it answers.
  };
  struct Question {
    Nanos asked_at{};
    Callback<> done;
  };

  void load();
  void save();
  void look();
  void ask_members();
  void ask_member(std::size_t index);
  void take(const std::string& node, const ship::proto::Moment& moment, Nanos asked_at);
  void cover(Nanos from, Nanos to);
  bool awaits_a_member() const;
  void answer();
  Reading own_reading() const;
  bool has_stepped() const;
  void note(const std::string& cause);

  env::Env env_;
  const config::Config& config_;
  const config::Node& self_;
  std::string path_;
  std::optional<Nanos> noticed_at_;
  std::optional<Nanos> compared_at_;  // With a clock on another machine.
  Nanos next_save_at_ = Nanos::min();
  Reading own_;
  std::map<std::string, Peer> peers_;
  std::map<std::size_t, Member> members_;
  std::list<Question> questions_;  // Oldest first.
  PeerClocks clocks_;
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Timer> answer_timer_;
  std::unique_ptr<env::Worker> worker_;  // From the first time that it saves.
  Lifetime lifetime_;
};

}  // namespace tidemark::node
