// A store on a simulated machine, with blocking forms of its calls.
#pragma once

#include <gmock/gmock.h>

#include <cstring>

#include "base/check.h"
#include "fake/world.h"
#include "store/store.h"

namespace tidemark::store {

inline const VolumeId kLog = volume_id("log");
inline const VolumeId kData = volume_id("data");

inline Bytes pattern(std::uint64_t seed, std::uint64_t length) {
  fake::Random random(seed);
  Bytes bytes(length + sizeof(std::uint64_t), '\0');
  for (std::uint64_t at = 0; at < length; at += sizeof(std::uint64_t)) {
    const std::uint64_t word = random.next();
    std::memcpy(&bytes[at], &word, sizeof word);
  }
  bytes.resize(length);
  return bytes;
}

class Rig {
 public:
  explicit Rig(std::uint64_t seed = 1, std::uint64_t volume_size = 8 * kMiB)
      : world(seed),
        machine(world.add_machine("host", "east")),
        disk(machine.disk()),
        options{"/shard", "east/0", 1 * kMiB, {{"log", volume_size}, {"data", volume_size}}} {
    machine.on_death([this] { store.reset(); });
  }

  // Kills the running store, if there is one.
  Status open() {
    if (store || !machine.is_running()) machine.restart();
    failure.reset();
    auto opened = Store::open(machine.env(), options);
    TRY(opened);
    store = std::move(*opened);
    store->set_events({.on_failure = [this](const Error& error) { failure = error; }});
    return {};
  }
  void restart() {
    const Status status = open();
    if (!status) ADD_FAILURE() << status.error().message;
    CHECK(status);
  }
  void cut_power(double keep_chance = 0) {
    disk.faults().keep_chance = keep_chance;
    machine.power_cut();
  }
  std::string open_error() {
    const Status status = open();
    return status ? "(it opened)" : status.error().message;
  }

  bool is_working() const { return store && !failure && machine.is_running(); }
  // False if the store stopped working first. It is a test failure if neither happens.
  bool wait_until(auto is_done) {
    const bool ended = world.run_until([&] { return !is_working() || is_done(); });
    EXPECT_TRUE(ended) << "the store is stuck";
    return ended && is_working();
  }
  bool wait_for(Callback<Callback<>> call) {
    const auto is_done = std::make_shared<bool>();
    call([is_done] { *is_done = true; });
    return wait_until([&] { return *is_done; });
  }

  Lsn write(VolumeId volume, std::uint64_t offset, ByteView data) {
    CHECK(wait_until([&] { return store->has_room(data.size(), 1); }));
    return store->append_write(volume, offset, data);
  }
  Lsn sync() {
    CHECK(wait_until([&] { return store->durable() == store->head(); }));
    return store->head();
  }
  // Applies everything, and waits until it has left the journal.
  void drain() {
    store->set_apply_limit(sync());
    CHECK(wait_until([&] { return store->tail() == store->head() && store->staged_bytes() == 0; }));
  }
  bool truncate(Lsn lsn) {
    return wait_for([&](Callback<> done) { store->truncate(lsn, std::move(done)); });
  }
  bool save_state(const Bytes& state) {
    return wait_for([&](Callback<> done) { store->save_state(state, std::move(done)); });
  }

  Result<Bytes> read(const Extent& extent) {
    const auto result = std::make_shared<Result<Bytes>>(fail("no answer"));
    wait_for([&](Callback<> done) {
      store->read(extent, [result, done = std::move(done)](Result<Bytes> bytes) mutable {
        *result = std::move(bytes);
        done();
      });
    });
    return *result;
  }
  // What a job sees, at scheduled().
  Result<Bytes> read_image(const Extent& extent) {
    const auto result = std::make_shared<Result<Bytes>>(fail("no answer"));
    const auto work = [result, extent](Image& image) {
      Bytes bytes(extent.length, '?');
      const Status status = image.read(extent.volume, extent.offset, bytes);
      *result = status ? Result<Bytes>(bytes) : std::unexpected(status.error());
    };
    wait_for([&](Callback<> done) { store->run_at(store->scheduled(), work, std::move(done)); });
    return *result;
  }
  Bytes read_file(const std::string& path, std::uint64_t offset, std::uint64_t length) {
    Bytes bytes(length, '?');
    CHECK(disk.open(path, env::OpenMode::kExisting).value()->read(offset, bytes));
    return bytes;
  }
  void write_file(const std::string& path, std::uint64_t offset, ByteView bytes) {
    const auto file = disk.open(path, env::OpenMode::kExisting).value();
    CHECK(file->write(offset, bytes) && file->sync());
  }

  fake::World world;
  fake::Machine& machine;
  fake::Disk& disk;
  Options options;
  std::unique_ptr<Store> store;
  std::optional<Error> failure;
};

class StoreTest : public testing::Test, public Rig {
 protected:
  void SetUp() override { restart(); }
};

}  // namespace tidemark::store
