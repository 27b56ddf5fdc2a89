#include "os/names.h"

#include <gtest/gtest.h>

#include <future>
#include <semaphore>
#include <thread>

namespace tidemark::os {
namespace {

// Its n-th answer is 127.0.0.n. It gives one only when allowed, except for "quick".
struct SlowServer {
  std::counting_semaphore<> allowed{0};
  std::atomic<unsigned> answers = 0;
};

class LookingUp : public testing::Test {
 protected:
  ~LookingUp() override { server_->allowed.release(100); }

  // Empty if the caller's patience ends first.
  std::string dial(const std::string& host, Nanos patience) {
    std::promise<std::string> promise;
    const Names::Query query(names_, {host, 7}, [&](const Result<Endpoints>& found) {
      promise.set_value(found ? found->front().address().to_string() : found.error().message);
    });
    auto future = promise.get_future();
    return future.wait_for(patience) == std::future_status::ready ? future.get() : "";
  }

  std::shared_ptr<SlowServer> server_ = std::make_shared<SlowServer>();
  std::shared_ptr<Names> names_ = std::make_shared<Names>(
      [server = server_](const std::string& host) -> Result<Names::Addresses> {
        if (host == "quick") return fail("no such host");
        server->allowed.acquire();
        return Names::Addresses{boost::asio::ip::address_v4(0x7f000000U + ++server->answers)};
      });
};

TEST_F(LookingUp, AnAnswerThatComesTooLateServesTheNextAttempt) {
  EXPECT_EQ(dial("peer", 10ms), "");
  EXPECT_EQ(dial("peer", 10ms), "");
  server_->allowed.release();
  EXPECT_EQ(dial("peer", 30s), "127.0.0.1");
  EXPECT_EQ(dial("peer", 0s), "127.0.0.1");
}

TEST_F(LookingUp, AHostThatMovedIsFound) {
  server_->allowed.release();
  EXPECT_EQ(dial("peer", 30s), "127.0.0.1");
  server_->allowed.release();
  while (dial("peer", 0s) == "127.0.0.1") std::this_thread::sleep_for(1ms);
  EXPECT_EQ(dial("peer", 0s), "127.0.0.2");
}

TEST_F(LookingUp, NothingWaitsBehindASlowName) {
  EXPECT_EQ(dial("peer", 0s), "");
  EXPECT_EQ(dial("127.0.0.9", 0s), "127.0.0.9");
  EXPECT_EQ(dial("quick", 30s), "no such host");
}

}  // namespace
}  // namespace tidemark::os
