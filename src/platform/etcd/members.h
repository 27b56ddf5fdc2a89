// Gets each request answered by some member of one etcd, or fails it, within two seconds.
//
// A request goes to the member that answered last. If that fails, or is silent for 300 ms, a copy
// goes to the next, and so on round. Earlier copies stay open, so a slow etcd still gets through.
// Every request must therefore be safe to run twice.
//
// Hundreds of nodes must not keep a slow etcd slow. So a connection outlives the call that used it,
// and after a call that nobody answered, copies are a second apart.
#pragma once

#include <chrono>
#include <deque>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "etcd/connection.h"

namespace tidemark::etcd {

class Members {
 public:
  struct Job {
    Request request;
    Callback<Result<std::string>> done;
    // Optional. Picks out replies that an earlier copy of the same request could have caused.
    // They are passed on only if no other copy can have reached etcd.
    bool (*may_be_own_doing)(const std::string& reply) = nullptr;
  };

  Members(boost::asio::io_context& io, const std::vector<config::Address>& addresses,
          Credentials credentials);
  ~Members();

  void submit(Job job);
  void prefer(const config::Address& member);  // The next request goes there first.

 private:
  class Call;
  struct Member {
    config::Address address;
    std::vector<std::unique_ptr<Connection>> idle;
    std::list<std::unique_ptr<Connection>> late;  // Idle once their replies have come.
  };
  struct Waiting {
    Job job;
    std::chrono::steady_clock::time_point deadline;
  };

  void start_waiting_jobs();
  void refuse(Job job);
  std::unique_ptr<Connection> connection_to(std::size_t member);
  void await_late_reply(std::size_t member, std::unique_ptr<Connection> connection);
  void move_on_from(std::size_t member);

  boost::asio::io_context& io_;
  Credentials credentials_;
  std::vector<Member> members_;
  std::size_t preferred_;
  Nanos patience_;
  std::list<Call> calls_;
  std::deque<Waiting> waiting_;
  Lifetime lifetime_;
};

}  // namespace tidemark::etcd
