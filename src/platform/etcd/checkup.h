// Asks each member of one etcd how it is. Ordinary calls hide a dead member, and reads pass while
// the space alarm refuses every write. Use it on the thread that runs `io`.
#pragma once

#include <bitset>
#include <boost/asio/steady_timer.hpp>
#include <chrono>
#include <optional>
#include <vector>

#include "etcd/connection.h"

namespace tidemark::etcd {

struct Condition {
  std::vector<std::string> silent_members;  // Their addresses.
  bool has_majority = false;
  bool do_most_answer = false;
  bool keeps_electing = false;  // Look after look finds no leader, or a new term.
  std::uint64_t term = 0;
  bool is_out_of_space = false;
  bool is_corrupt = false;
  std::optional<std::chrono::seconds> certificate_time_left;  // The least that a member showed.

  // Why it takes no writes, and the way back. Empty if it does.
  std::string obstacle() const;
};

// Adds what one member says in its reply to /v3/maintenance/status.
Status add_status(const std::string& reply, Condition& condition);

// Tells one election, which is soon over, from elections without end. No I/O.
class Elections {
 public:
  // Call it about once a second. Sets `keeps_electing`.
  void judge(Condition& condition);

 private:
  std::bitset<8> unsettled_;  // The last looks.
  std::optional<std::uint64_t> term_;
};

class Checkup {
 public:
  Checkup(boost::asio::io_context& io, const std::vector<config::Address>& members,
          Credentials credentials);

  // One at a time. Keeps its connections for the next.
  void run(Callback<Condition> done);

 private:
  struct Member {
    config::Address address;
    std::unique_ptr<Connection> connection;
    bool has_answered = false;
  };

  void on_reply(Member& member, const Result<std::string>& reply);
  void finish();

  boost::asio::io_context& io_;
  Credentials credentials_;
  std::vector<Member> members_;
  std::size_t awaited_ = 0;
  Condition found_;
  std::vector<std::string> leaderless_;
  Callback<Condition> done_;
  boost::asio::steady_timer timer_;
  Lifetime round_;
};

}  // namespace tidemark::etcd
