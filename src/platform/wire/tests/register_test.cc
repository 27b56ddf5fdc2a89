#include "wire/register.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fake/world.h"

namespace tidemark::wire {
namespace {

using testing::HasSubstr;

SiteRecord with_floor(std::uint64_t floor, std::uint32_t format = 1) {
  SiteRecord record;
  record.set_format(format);
  record.set_floor(floor);
  return record;
}

class RegisterTest : public testing::Test {
 protected:
  template <typename T>
  T await(auto call) {
    std::optional<T> outcome;
    call([&](T given) { outcome = std::move(given); });
    EXPECT_TRUE(world.run_until([&] { return outcome.has_value(); }, 60s));
    return outcome.value();
  }
  Status read() {
    return await<Status>([&](auto done) { key.read(done); });
  }
  Swap swap_to(std::uint64_t floor) {
    return await<Swap>([&](auto done) { key.swap(with_floor(floor), done); });
  }

  fake::World world{1};
  fake::Etcd& etcd = world.etcd("east");
  env::Etcd& client = world.add_machine("node", "east").env().etcd;
  Register<SiteRecord> key{client, "key", 1};
};

TEST_F(RegisterTest, ALostRaceShowsTheWinnersValue) {
  ASSERT_TRUE(read());
  EXPECT_EQ(swap_to(1), Swap::kDone);
  etcd.put("key", with_floor(7).SerializeAsString());
  EXPECT_EQ(swap_to(2), Swap::kMoved);
  EXPECT_EQ(key.value().floor(), 7);
  EXPECT_EQ(swap_to(8), Swap::kDone);
}

TEST_F(RegisterTest, AFailedSwapIsInDoubtUntilARead) {
  ASSERT_TRUE(read());
  etcd.faults().down = true;
  EXPECT_EQ(swap_to(1), Swap::kInDoubt);
  EXPECT_FALSE(key.is_known());
  EXPECT_THAT(key.problem(), HasSubstr("did not answer"));
  etcd.faults() = {};
  ASSERT_TRUE(read());
  EXPECT_TRUE(key.is_known());
  EXPECT_EQ(key.problem(), "");
}

TEST_F(RegisterTest, ReadsTheLatestWhilePlainReadsAreStale) {
  etcd.put("key", with_floor(1).SerializeAsString());
  etcd.lag_behind();
  etcd.put("key", with_floor(2).SerializeAsString());
  const auto plain = await<Result<env::Entry>>([&](auto done) { client.get("key", done); });
  EXPECT_EQ(plain->value, with_floor(1).SerializeAsString());
  ASSERT_TRUE(read());
  EXPECT_EQ(key.value().floor(), 2);
}

TEST_F(RegisterTest, RefusesAnotherFormat) {
  etcd.put("key", with_floor(1, 2).SerializeAsString());
  EXPECT_THAT(read().error().message, HasSubstr("etcd's key has format 2"));
}

TEST_F(RegisterTest, AChangeIsMadeOnTopOfARivalsWrite) {
  auto add_one = [&](const SiteRecord& now) {
    if (now.floor() == 0) etcd.put("key", with_floor(10).SerializeAsString());
    return std::optional(with_floor(now.floor() + 1));
  };
  ASSERT_TRUE(
      await<Status>([&](auto done) { change_key<SiteRecord>(client, "key", 1, add_one, done); }));
  EXPECT_EQ(etcd.get("key").value, with_floor(11).SerializeAsString());
}

}  // namespace
}  // namespace tidemark::wire
