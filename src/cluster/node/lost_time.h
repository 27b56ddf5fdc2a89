// Notices that this machine's clocks have stood still, as in a frozen virtual machine, by the wall
// clocks of etcd's members and by a forward step of its own. Loop thread only.
//
// A wall clock may also step for other reasons. So this measures nothing: it only withdraws the
// ages that span such a moment. The last one is kept in a file, as ages outlast the process.
// While no clock on another machine answers, nothing could show a freeze, so no age stands for
// long.
#pragma once

#include <map>

#include "config/config.h"
#include "env/env.h"
#include "status/admin.pb.h"

namespace tidemark::node {

class LostTime {
 public:
  // The references outlive it. Reads the file, which blocks.
  LostTime(env::Env env, const config::Config& config, const config::Node& self);

  std::optional<Nanos> since_last_jump() const;
  void withdraw_ages(admin::proto::ShardStatus& status) const;

 private:
  // Another clock showed under `time` when this machine's boot clock showed `at`.
  struct Reading {
    Nanos time{};
    Nanos at{};

    bool is_outrun_by(Nanos later_time, Nanos now) const;
  };
  struct Member {
    std::optional<Reading> last;
    bool is_asked = false;
  };

  void look();
  void ask(std::size_t index);
  Reading own_reading() const;
  bool has_stepped() const;
  void note(const std::string& witness);

  env::Env env_;
  const config::Config& config_;
  const config::Node& self_;
  std::string path_;
  std::optional<Nanos> noticed_at_;
  Nanos compared_at_{};  // With a clock on another machine, or else when it started.
  Reading own_;
  std::map<std::size_t, Member> members_;
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Worker> worker_;  // From the first time that it saves.
  Lifetime lifetime_;
};

}  // namespace tidemark::node
