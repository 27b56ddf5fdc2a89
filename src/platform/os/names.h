// Host names. A name that was found once is answered at once, and looked up again for the next
// time, so that a slow name server delays no reconnection. Any thread.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/callback.h"
#include "base/result.h"
#include "config/config.h"

namespace tidemark::os {

using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;

class Names : public std::enable_shared_from_this<Names> {
 public:
  using Addresses = std::vector<boost::asio::ip::address>;
  using LookUp = std::function<Result<Addresses>(const std::string& host)>;  // May block.

  // Destroying it cancels the callback, but not the look-up.
  class Query {
   public:
    // `done` runs under a lock, in this call or on another thread. It should only post.
    Query(std::shared_ptr<Names> names, const config::Address& address,
          Callback<Result<Endpoints>> done);
    Query(const Query&) = delete;
    Query& operator=(const Query&) = delete;
    ~Query();

   private:
    friend Names;
    void answer(const Result<Addresses>& found);

    std::shared_ptr<Names> names_;
    config::Address address_;
    Callback<Result<Endpoints>> done_;
  };

  explicit Names(LookUp look_up) : look_up_(std::move(look_up)) {}
  static std::shared_ptr<Names> of_the_system();

 private:
  struct Host {
    Addresses last_found;
    bool is_being_looked_up = false;
    std::vector<Query*> waiting;
  };

  void refresh(const std::string& name);

  LookUp look_up_;
  std::mutex mutex_;
  std::map<std::string, Host> hosts_;
};

Result<Names::Addresses> ask_the_system(const std::string& host);  // Blocks.

}  // namespace tidemark::os
