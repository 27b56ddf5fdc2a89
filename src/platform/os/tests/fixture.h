// A scratch folder, and a group of nodes on loopback whose loops take turns on one thread.
#pragma once

#include <arpa/inet.h>
#include <gmock/gmock.h>

#include <filesystem>

#include "base/check.h"
#include "os/clock.h"
#include "os/descriptor.h"
#include "os/network.h"
#include "pki/issue.h"

namespace tidemark::os {

class ScratchFolder {
 public:
  explicit ScratchFolder(const std::string& parent = testing::TempDir())
      : path_(parent + "os-XXXXXX") {
    CHECK(mkdtemp(path_.data()) != nullptr);
  }
  ~ScratchFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }
  const std::string& path() const { return path_; }

 private:
  std::string path_;
};

// Bound but not listening: the kernel gives the port to nobody else, yet a node may listen on it.
class ReservedPort {
 public:
  ReservedPort() {
    const int yes = 1;
    socklen_t size = sizeof address_;
    CHECK(setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes) == 0);
    CHECK(bind(socket_.get(), raw(), size) == 0 && getsockname(socket_.get(), raw(), &size) == 0);
  }
  config::Address address() const { return {"127.0.0.1", ntohs(address_.sin_port)}; }
  Descriptor call() {
    Descriptor caller(socket(AF_INET, SOCK_STREAM, 0));
    CHECK(caller.is_open() && connect(caller.get(), raw(), sizeof address_) == 0);
    return caller;
  }

 private:
  sockaddr* raw() { return reinterpret_cast<sockaddr*>(&address_); }

  Descriptor socket_{socket(AF_INET, SOCK_STREAM, 0)};
  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

inline void run_loop(Reactor& reactor, Nanos time) {
  const auto timer = reactor.timer([&] { reactor.stop(); });
  timer->set(time);
  reactor.run();
}

class LoopTest : public testing::Test {
 protected:
  virtual void run_for(Nanos time) { run_loop(*reactor_, time); }

  // The limit only turns a hang into a failure.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    const Nanos limit = clock_->steady() + 120s;
    while (!condition() && clock_->steady() < limit) run_for(1ms);
    return condition();
  }

  std::unique_ptr<env::Clock> clock_ = make_clock(0ns, 0).value();
  std::unique_ptr<Reactor> reactor_ = Reactor::create(*clock_);
};

// One end of a channel, and all that it has been told.
struct End {
  env::ChannelEvents events() {
    return {[this](env::Message message) {
              EXPECT_FALSE(closed);
              received.push_back(std::move(message));
              if (after_message) after_message();
            },
            [this](Error error) {
              EXPECT_FALSE(closed);
              closed = std::move(error.message);
            }};
  }

  std::unique_ptr<env::Channel> channel;
  std::vector<env::Message> received;
  std::optional<std::string> closed;
  std::function<void()> after_message;
};

class NetworkTest : public LoopTest {
 protected:
  static constexpr env::ChannelOptions kPatient{.silence_limit = 10min};

  NetworkTest() {
    CHECK(pki::make_authority(tls_.path(), "bank"));
    for (const std::string name : {"a", "b"}) {
      certify({"bank", name});
      config_.nodes[name] = {.name = name, .address = ports_[name].address()};
    }
  }

  void run_for(Nanos time) override {
    for (const Nanos end = clock_->steady() + time; clock_->steady() < end;) {
      LoopTest::run_for(0ns);
      for (const auto& [identity, loop] : loops_) {
        if (identity != paused_) run_loop(*loop, 200us);
      }
    }
  }

  void certify(const pki::Subject& subject, std::chrono::days life = pki::kCertificateLife) {
    CHECK(pki::issue(tls_.path(), subject, life));
  }

  // Its service "test" accepts into `callee_`.
  env::Network& start(const std::string& identity, NetworkLimits limits = {},
                      Introducer* introducer = nullptr) {
    auto& network = networks_[identity];
    auto& loop = loops_.try_emplace(identity, Reactor::create(*clock_)).first->second;
    network.reset();
    network = make_network(config_, identity, *clock_, *loop, limits, introducer).value();
    network->listen("test", [this](std::unique_ptr<env::Channel> channel) {
      callee_ = {std::move(channel)};
      callee_.channel->set_events(callee_.events());
    });
    return *network;
  }

  void dial(const std::string& from, const std::string& to,
            env::ChannelOptions options = kPatient) {
    caller_ = {};
    callee_ = {};
    caller_.channel = networks_.at(from)->connect(to, "test", options, caller_.events());
  }

  [[nodiscard]] bool passes_a_message() {
    const std::size_t before = callee_.received.size();
    caller_.channel->send({"head", "body"});
    return run_until([&] { return caller_.closed || callee_.received.size() > before; }) &&
           !caller_.closed;
  }

  std::string why_closed(const End& end) {
    return run_until([&] { return end.closed.has_value(); }) ? *end.closed : "still open";
  }

  ScratchFolder tls_;
  std::map<std::string, ReservedPort> ports_;
  config::Config config_{.group = "bank", .tls_dir = tls_.path()};
  std::string paused_;
  std::map<std::string, std::unique_ptr<Reactor>> loops_;
  std::map<std::string, std::unique_ptr<env::Network>> networks_;
  End caller_;
  End callee_;
};

}  // namespace tidemark::os
