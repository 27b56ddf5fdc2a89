// Faults around the store that must end in an error or a warning, and never in a loss or an abort.
#include <spdlog/sinks/ringbuffer_sink.h>

#include <atomic>
#include <future>

#include "env/latched_file.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using Faults = StoreTest;
using testing::Contains;
using testing::HasSubstr;

TEST_F(Faults, AdoptedFileKeepsItsNameThroughAPowerCut) {
  ASSERT_TRUE(disk.make_folders("/elsewhere"));
  ASSERT_TRUE(disk.open("/elsewhere/mail", env::OpenMode::kCreate));
  options.volumes.push_back({"mail", kMiB, "/elsewhere/mail"});
  restart();
  write(volume_id("mail"), 0, "kept");
  drain();
  cut_power();
  ASSERT_EQ(open_error(), "(it opened)");
  EXPECT_EQ(read({volume_id("mail"), 0, 4}), "kept");
}

class BrokenObserver final : public ApplyObserver {
 public:
  explicit BrokenObserver(bool lets_apply) : lets_apply_(lets_apply) {}
  Status before_apply(Image& /*image*/, std::span<const Record> /*records*/) override {
    return lets_apply_ ? Status{} : fail("its disk is broken");
  }
  Status before_checkpoint(Lsn /*lsn*/) override { return fail("its disk is broken"); }

 private:
  bool lets_apply_;
};

TEST_F(Faults, ObserverThatHoldsTheStoreBackIsLoggedOnceAMinute) {
  for (const bool lets_apply : {false, true}) {
    restart();
    const auto log = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(100);
    machine.env().log.sinks().push_back(log);
    machine.env().log.set_level(spdlog::level::warn);
    store->add_observer(std::make_shared<BrokenObserver>(lets_apply), store->imaged());
    store->set_apply_limit(write(kLog, 0, "x"));
    world.run_for(90s);
    EXPECT_THAT(log->last_formatted(), Contains(HasSubstr("its disk is broken")).Times(2));
  }
}

// As Linux does, it reports a lost write to only the first of two syncs that overlap.
class FileThatLosesAWrite : public env::File {
 public:
  Status sync() override {
    if (has_reported_.exchange(true)) return {};
    first_began.set_value();
    second_ended.get_future().wait_for(50ms);
    return fail("a write was lost");
  }
  MOCK_METHOD(Status, read, (std::uint64_t, std::span<char>), (override));
  MOCK_METHOD(bool, read_cached, (std::uint64_t, std::span<char>), (override));
  MOCK_METHOD(Status, write, (std::uint64_t, ByteView), (override));
  MOCK_METHOD(Status, zero, (env::Range), (override));
  MOCK_METHOD(Status, allocate, (env::Range), (override));
  MOCK_METHOD(Status, resize, (std::uint64_t), (override));
  MOCK_METHOD(Result<std::uint64_t>, size, (), (override));
  MOCK_METHOD(Result<std::optional<env::Range>>, next_data, (std::uint64_t), (override));
  MOCK_METHOD(Result<std::string>, identity, (), (override));
  MOCK_METHOD(void, start_writeback, (), (override));

  std::promise<void> first_began;
  std::promise<void> second_ended;

 private:
  std::atomic<bool> has_reported_ = false;
};

TEST(LatchedFile, CheckpointLearnsOfALostWriteThatARepairWasToldOf) {
  const auto losing = std::make_shared<FileThatLosesAWrite>();
  const std::shared_ptr<env::File> file = latched(losing);
  auto repair = std::async(std::launch::async, [&] { return file->sync(); });
  losing->first_began.get_future().wait();
  EXPECT_FALSE(file->sync());
  losing->second_ended.set_value();
  EXPECT_FALSE(repair.get());
}

}  // namespace
}  // namespace tidemark::store
