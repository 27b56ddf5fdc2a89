#include <gmock/gmock.h>

#include <list>
#include <random>

#include "nbd/tests/memory_backend.h"
#include "nbd/tests/wire.h"

namespace tidemark::nbd {
namespace {

using testing::HasSubstr;
using enum Command;

constexpr std::uint32_t kSize = 40 * kMiB;

Bytes simple_reply(std::uint32_t error, std::uint64_t cookie) {
  return Packed(kSimpleReplyMagic, error, cookie) + "";
}
OptionReply first_reply(const Bytes& output) {
  return Unpacker(ByteView(output).substr(12)).number<OptionReply>();
}

class NbdSession : public testing::Test {
 protected:
  FakeLink& connect(const Bytes& handshake = go("vol")) {
    FakeLink& link = links_.emplace_back(catalog_, commons_, is_tcp_);
    link.exchange(hello() + handshake);
    return link;
  }
  // Leaves a write of "old" in the socket, behind more than the session will take.
  FakeLink& stalled_with_old_write() {
    volume_.stalled = true;
    FakeLink& link = connect();
    link.exchange(repeated(write_request(kMiB, Bytes(kMiB, 'x')), 9) + write_request(0, "old"));
    EXPECT_EQ(link.session->wants(), Session::Wants::kRoom);
    return link;
  }
  void TearDown() override {
    links_.clear();
    volume_.end_stall();
    EXPECT_EQ(commons_->budget.used(), 0);
    EXPECT_FALSE(commons_->budget.has_waiters());
  }

  MemoryCatalog catalog_;
  MemoryExport& volume_ = catalog_.add("vol", kSize);
  std::shared_ptr<Commons> commons_ = std::make_shared<Commons>();
  std::list<FakeLink> links_;
  bool is_tcp_ = false;
};

TEST(NbdRequest, ARequestForOneRunLooksLittleFurtherThanItGoes) {
  struct Watched : MemoryExport {
    using MemoryExport::MemoryExport;
    void block_status(std::uint64_t offset, std::uint64_t length,
                      Callback<Result<std::vector<nbd::Run>>> done) override {
      looked += length;
      MemoryExport::block_status(offset, length, std::move(done));
    }
    std::uint64_t looked = 0;
  };
  const auto volume = std::make_shared<Watched>(kSize);
  volume->content[4 * kKiB] = 'x';
  const auto first_run = [&](std::uint32_t offset) {
    std::uint64_t length = 0;
    ask_block_status({command_flag::kRequestOne, kBlockStatus, 0, offset, kSize - offset},
                     {.volume = volume, .allocation = true},
                     [&](Result<BlockStatus> found) { length = found->allocation.at(0).length; });
    return length;
  };
  EXPECT_EQ(first_run(0), 4 * kKiB);
  EXPECT_LE(volume->looked, 64 * kKiB);
  EXPECT_EQ(first_run(8 * kKiB), kSize - 8 * kKiB);
}

TEST_F(NbdSession, RefusedOptionsLeaveTheHandshakeOpen) {
  FakeLink& link = connect("");
  EXPECT_EQ(first_reply(link.exchange(option(Option{5}))), OptionReply::kUnsupported);
  EXPECT_EQ(first_reply(link.exchange(option(Option::kList, "x"))), OptionReply::kInvalid);
  EXPECT_EQ(first_reply(link.exchange(option(Option::kGo, "\xff\xff\xff\xff"))),
            OptionReply::kInvalid);
  EXPECT_EQ(first_reply(link.exchange(select_allocation("vol"))), OptionReply::kInvalid);
  EXPECT_EQ(first_reply(link.exchange(go("other"))), OptionReply::kUnknown);
  const Bytes refusal = link.exchange(go("standby"));
  EXPECT_EQ(first_reply(refusal), OptionReply::kPolicy);
  EXPECT_THAT(refusal, HasSubstr("promote this site first"));
  EXPECT_EQ(first_reply(link.exchange(option(Option::kAbort))), OptionReply::kAck);
  EXPECT_TRUE(link.session->finished());
}

TEST_F(NbdSession, AStreamThatCannotBeFollowedEndsTheConnection) {
  EXPECT_FALSE(connect("GET / HTTP/1.1\r\n\r\n").status);
  EXPECT_FALSE(connect(option(Option::kList, Bytes(kMaxOptionBytes + 1, 'x'))).status);
  EXPECT_FALSE(connect(option(Option::kExportName, "other")).status);
  EXPECT_FALSE(connect(go("vol") + Bytes(kRequestHeaderBytes, 'x')).status);
  EXPECT_FALSE(connect(go("vol") + request(kWrite, 0, kMaxPayloadBytes + 1)).status);
  EXPECT_EQ(volume_.calls, 0);
}

TEST_F(NbdSession, BadRequestsAreAnsweredAndNeverPassedOn) {
  FakeLink& link = connect();
  EXPECT_EQ(link.exchange(write_request(kSize - 1, "ab")), simple_reply(ENOSPC, kSize - 1));
  EXPECT_EQ(link.exchange(request(kRead, ~0ULL, 2)), simple_reply(EINVAL, ~0ULL));
  for (const Bytes& bad :
       {request(kRead, 0, 0), request(kRead, 0, kMaxPayloadBytes + 1), request(kTrim, 0, kSize + 1),
        request(Command{99}, 0, 1), request(kBlockStatus, 0, 1),
        request(kRead, 0, 1, command_flag::kDontFragment),
        request(kWrite, 0, 1, command_flag::kNoHole) + "x"}) {
    EXPECT_EQ(link.exchange(bad), simple_reply(EINVAL, 0));
  }
  volume_.is_read_only = true;
  EXPECT_EQ(link.exchange(write_request(0, "a") + request(kTrim, 1, 1)),
            simple_reply(EPERM, 0) + simple_reply(EPERM, 1));
  EXPECT_EQ(volume_.calls, 0);
}

TEST_F(NbdSession, AContextHoldsOnlyForTheExportThatItWasSelectedFor) {
  FakeLink& link =
      connect(option(Option::kStructuredReply) + select_allocation("other") + go("vol"));
  EXPECT_THAT(link.exchange(request(kBlockStatus, 0, 512)), HasSubstr("no metadata context"));
}

TEST_F(NbdSession, BackendErrorsBecomeTheProtocolsOwn) {
  FakeLink& link = connect();
  for (const auto& [code, wire] : std::map<int, int>{
           {0, EIO}, {EBADF, EIO}, {EROFS, EPERM}, {EDQUOT, ENOSPC}, {ESHUTDOWN, ESHUTDOWN}}) {
    volume_.failure = Error{"broken", code};
    EXPECT_EQ(link.exchange(request(kRead, 0, 8)), simple_reply(wire, 0));
  }
}

TEST_F(NbdSession, HowTheStreamIsSplitChangesNothing) {
  std::mt19937 random(7);
  Bytes model(kSize, '\0');
  for (const std::size_t most : {13, 4097, 50'000, 1'000'000}) {
    FakeLink& link = connect();
    link.most_at_once = most;
    Bytes input;
    Bytes expected;
    for (int i = 0; i < 60; ++i) {
      const std::uint32_t length = 1 + random() % (i % 3 == 0 ? std::min(most * 9, kMiB) : 900);
      const std::uint32_t offset = random() % kMiB;
      Bytes data(length, '\0');
      std::ranges::generate(data, std::ref(random));
      model.replace(offset, length, data);
      input += write_request(offset, data) + request(kRead, offset / 2, length);
      expected += simple_reply(0, offset) + simple_reply(0, offset / 2);
      expected += model.substr(offset / 2, length);
    }
    EXPECT_TRUE(link.exchange(input) == expected) << most;
  }
}

TEST_F(NbdSession, AHalfReceivedWriteIsNeverPassedOn) {
  FakeLink& link = connect();
  link.exchange(request(kWrite, 0, 4096) + Bytes(4095, 'x'));
  link.session->close();
  EXPECT_EQ(volume_.calls, 0);
}

TEST_F(NbdSession, DisconnectWaitsForOutstandingRequests) {
  volume_.stalled = true;
  FakeLink& link = connect();
  link.exchange(write_request(0, Bytes(512, 'a')) + request(kDisconnect, 0, 0) +
                write_request(1, "b"));
  EXPECT_FALSE(link.session->finished());
  volume_.end_stall();
  EXPECT_EQ(link.exchange(), simple_reply(0, 0));
  EXPECT_TRUE(link.session->finished());
  EXPECT_EQ(volume_.calls, 1);
}

TEST_F(NbdSession, TheBackendMayCloseTheSessionFromInsideAWrite) {
  FakeLink& link = connect();
  volume_.on_call = [&] { link.session->close(); };
  link.exchange(write_request(0, Bytes(kMiB, 'a')) + write_request(0, "b"));
  EXPECT_TRUE(volume_.content.starts_with(Bytes(kMiB, 'a')));
}

TEST_F(NbdSession, NoHoleWritesRealZeroesAndReportsAFailure) {
  volume_.content.assign(kSize, 'x');
  FakeLink& link = connect();
  const Bytes fill = request(kWriteZeroes, 1, kSize - 2, command_flag::kNoHole);
  volume_.stalled = true;
  EXPECT_EQ(link.exchange(fill + write_request(5, "later")), "");
  EXPECT_LE(commons_->budget.used(), kConnectionBytes);
  volume_.end_stall();
  EXPECT_EQ(link.exchange(), simple_reply(0, 1) + simple_reply(0, 5));
  EXPECT_EQ(std::ranges::count(volume_.content, '\0'), kSize - 7);
  EXPECT_EQ(volume_.zero_calls, 1);
  EXPECT_GE(volume_.written_since_zeroing, kSize);
  volume_.failure = Error{"full", ENOSPC};
  EXPECT_EQ(link.exchange(fill), simple_reply(ENOSPC, 1));
  EXPECT_EQ(
      link.exchange(request(kWriteZeroes, 0, 1, command_flag::kNoHole | command_flag::kFastZero)),
      simple_reply(ENOTSUP, 0));
}

TEST_F(NbdSession, ATurnIsShortAndRequestsInFlightAreBounded) {
  volume_.stalled = true;
  FakeLink& link = connect();
  const Bytes trims = repeated(request(kTrim, 0, 512), 4500);
  const std::span<char> space = link.session->space();
  ASSERT_TRUE(link.session->received(trims.copy(space.data(), space.size())));
  EXPECT_EQ(volume_.calls, kTurnBytes / kRequestOverheadBytes);
  link.exchange();
  EXPECT_EQ(volume_.calls, kConnectionBytes / kRequestOverheadBytes);
  volume_.end_stall();
  EXPECT_TRUE(link.exchange() == repeated(simple_reply(0, 0), 4500));
}

TEST_F(NbdSession, AFullServerQueuesLargeRequestsButNotSmallOnes) {
  for (int i = 0; i < 2; ++i) {
    connect().reads_replies = false;
    links_.back().exchange(repeated(request(kRead, 0, kMaxPayloadBytes), 2));
  }
  FakeLink& large = connect();
  FakeLink& medium = connect();
  EXPECT_EQ(large.exchange(request(kRead, 0, kMaxPayloadBytes)), "");
  EXPECT_EQ(medium.exchange(request(kRead, 0, kMiB)), "");
  EXPECT_EQ(volume_.calls, 2);
  EXPECT_EQ(connect().exchange(write_request(0, "log")), simple_reply(0, 0));
  large.woken = false;
  links_.pop_front();
  EXPECT_TRUE(large.woken);
  EXPECT_EQ(large.exchange().size(), 16 + kMaxPayloadBytes);
  EXPECT_TRUE(medium.woken);
  EXPECT_EQ(medium.exchange().size(), 16 + kMiB);
}

TEST_F(NbdSession, ReadersThatFillTheServerHoldUpNoWriteAndNoModestRead) {
  for (int i = 0; i < 3; ++i) {
    connect().reads_replies = false;
    links_.back().exchange(request(kRead, 0, kMaxPayloadBytes));
  }
  ASSERT_TRUE(commons_->budget.has_waiters());
  FakeLink& engine = connect();
  EXPECT_EQ(engine.exchange(write_request(0, Bytes(kMaxPayloadBytes, 'x'))), simple_reply(0, 0));
  EXPECT_EQ(engine.exchange(request(kRead, 0, 128 * kKiB)).size(), 16 + 128 * kKiB);
}

TEST_F(NbdSession, AReadThatFindsNoRoomGoesInPartsAndStillReportsAnError) {
  for (int i = 0; i < 2; ++i) {
    connect().reads_replies = false;
    links_.back().exchange(request(kRead, 0, kMaxPayloadBytes));
  }
  const std::size_t used = commons_->budget.used();
  std::ranges::generate(volume_.content, std::minstd_rand(1));
  constexpr std::uint32_t kLength = 9 * kMiB + 1;
  const Bytes read = request(kRead, 3, kLength);
  FakeLink& link = connect();
  EXPECT_EQ(link.exchange(read + write_request(3, "later")), "");
  ASSERT_TRUE(link.session->read_waits());
  link.session->let_reads_trickle();
  const Bytes expected = simple_reply(0, 3) + volume_.content.substr(3, kLength);
  volume_.on_call = [&] { EXPECT_LE(commons_->budget.used(), used + kAllowanceBytes); };
  EXPECT_TRUE(link.exchange() == expected + simple_reply(0, 3));
  EXPECT_EQ(link.exchange(request(kRead, kSize - 1, kLength)), simple_reply(EINVAL, kSize - 1));

  int calls_left = 100;
  volume_.on_call = [&] {
    volume_.failure = --calls_left == 0 ? std::optional(Error{"bad block"}) : std::nullopt;
  };
  EXPECT_EQ(link.exchange(read), simple_reply(EIO, 3));
  calls_left = 400;
  EXPECT_LT(link.exchange(read).size(), expected.size());
  EXPECT_FALSE(link.status);
}

TEST_F(NbdSession, NoHoleChangesAllOfItsContentInOneStep) {
  volume_.content.assign(kSize, 'x');
  volume_.on_call = [&] {
    EXPECT_EQ(volume_.content.find('x', 512), volume_.calls == 1 ? 512 : 512 + kMiB);
  };
  EXPECT_EQ(connect().exchange(request(kWriteZeroes, 512, kMiB, command_flag::kNoHole)),
            simple_reply(0, 512));
  EXPECT_EQ(std::ranges::count(volume_.content, '\0'), kMiB);
}

TEST_F(NbdSession, AStuckVolumeHoldsUpNoOtherWhoseClientsTakeTurns) {
  MemoryExport& other = catalog_.add("other", kSize);
  volume_.stalled = true;
  const Bytes large = write_request(0, Bytes(4 * kMiB, 'x'));
  while (!commons_->budget.has_waiters()) connect().exchange(large);
  other.stalled = true;
  FakeLink& first = connect(go("other"));
  FakeLink& second = connect(go("other"));
  first.exchange(large + large);
  second.exchange(large);
  EXPECT_EQ(other.calls, 1);
  second.woken = false;
  other.end_stall();
  other.stalled = true;
  EXPECT_EQ(first.exchange(), simple_reply(0, 0));
  EXPECT_EQ(other.calls, 1);
  EXPECT_TRUE(second.woken);
  other.end_stall();
  EXPECT_EQ(second.exchange(), simple_reply(0, 0));
  EXPECT_EQ(first.exchange(), simple_reply(0, 0));
}

TEST_F(NbdSession, AWriteLeftInADroppedSocketLosesToOneOnASiblingConnection) {
  FakeLink& sibling = connect();
  FakeLink& dropped = stalled_with_old_write();
  dropped.has_hung_up = true;
  sibling.exchange(write_request(0, "new"));
  volume_.end_stall();
  dropped.exchange();
  EXPECT_FALSE(dropped.status);
  EXPECT_TRUE(volume_.content.starts_with("new"));
}

TEST_F(NbdSession, AWriteOverThriceTheAdvertisedSizeFailsCleanlyAndTheConnectionGoesOn) {
  volume_.longest_write = 256 * kKiB;
  FakeLink& link = connect("");
  EXPECT_THAT(link.exchange(go("vol")),
              HasSubstr(Packed(Info::kBlockSize, 1U, 4096U, 1U << 18) + ""));
  EXPECT_EQ(link.exchange(write_request(0, Bytes(768 * kKiB + 1, 'x'))), simple_reply(EINVAL, 0));
  EXPECT_EQ(volume_.calls, 0);
  EXPECT_EQ(link.exchange(write_request(0, Bytes(768 * kKiB, 'x'))), simple_reply(0, 0));
}

TEST_F(NbdSession, ADroppedWriteLosesToOneUnderAnotherNameOfItsVolume) {
  catalog_.add("vol@2", kSize);
  commons_->volume_behind = [](const std::string& name) { return name.substr(0, 3); };
  FakeLink& dropped = stalled_with_old_write();
  dropped.has_hung_up = true;
  connect(go("vol@2")).exchange(write_request(0, "new"));
  volume_.end_stall();
  dropped.exchange();
  EXPECT_FALSE(dropped.status);
  EXPECT_FALSE(volume_.content.starts_with("old"));
}

TEST_F(NbdSession, OverTcpAHeldBackConnectionLosesToANewerWriter) {
  is_tcp_ = true;
  FakeLink& older = stalled_with_old_write();
  connect().exchange(write_request(0, "new"));
  volume_.end_stall();
  older.exchange();
  EXPECT_FALSE(older.status);
  EXPECT_TRUE(volume_.content.starts_with("new"));
}

TEST_F(NbdSession, OverTcpNoDelayedChangeLandsOnWhatANewerWriterHasUsed) {
  is_tcp_ = true;
  for (const Bytes& late :
       {write_request(0, "old"), write_request(90, "only read"), request(kTrim, 0, 3),
        request(kWriteZeroes, 0, 3), request(kWriteZeroes, 0, 3, command_flag::kNoHole)}) {
    for (std::size_t arrived = 0; arrived < late.size(); ++arrived) {
      FakeLink& given_up = connect();
      given_up.exchange(late.substr(0, arrived));
      connect().exchange(request(kRead, 98, 4) + write_request(0, "new"));
      links_.pop_back();
      const int calls = volume_.calls;
      EXPECT_EQ(given_up.exchange(late.substr(arrived)), "");
      EXPECT_FALSE(given_up.status);
      EXPECT_EQ(volume_.calls, calls);
    }
  }
}

TEST_F(NbdSession, OverTcpNoDelayedChangeLandsOnWhatASuccessorHasOnlyRead) {
  for (const Bytes& late : {write_request(0, "old"), request(kTrim, 0, 3),
                            request(kWriteZeroes, 0, 3, command_flag::kNoHole)}) {
    for (const bool is_successor_on_tcp : {false, true}) {
      is_tcp_ = true;
      FakeLink& proxy = connect();
      is_tcp_ = is_successor_on_tcp;
      connect().exchange(request(kRead, 2, 4));
      links_.pop_back();
      const int calls = volume_.calls;
      EXPECT_EQ(proxy.exchange(late), "");
      ASSERT_FALSE(proxy.status);
      EXPECT_THAT(proxy.status.error().message, HasSubstr("vol@read-only"));
      EXPECT_EQ(volume_.calls, calls);
    }
  }
}

TEST_F(NbdSession, OnlyAReaderIsForgivenForSayingGoodbye) {
  is_tcp_ = true;
  FakeLink& engine = connect();
  for (const Bytes& more : {Bytes(), write_request(kMiB, "built on it")}) {
    connect().exchange(request(kRead, 0, 3) + more + request(kDisconnect, 0, 0));
    links_.pop_back();
    EXPECT_EQ(engine.exchange(write_request(0, "new")), more.empty() ? simple_reply(0, 0) : "");
  }
}

TEST_F(NbdSession, OverTcpAReaderEndsNobodyAndBuildsOnNothingThatChangedUnderIt) {
  is_tcp_ = true;
  for (const Bytes& change : {write_request(0, "new"), request(kTrim, 0, 3),
                              request(kWriteZeroes, 0, 3, command_flag::kNoHole)}) {
    FakeLink& engine = connect();
    FakeLink& reader = connect();
    for (int round = 0; round < 2; ++round) {
      EXPECT_THAT(reader.exchange(request(kRead, 0, 3)), testing::StartsWith(simple_reply(0, 0)));
      EXPECT_EQ(engine.exchange(change), simple_reply(0, 0));
    }
    EXPECT_EQ(reader.exchange(write_request(kMiB, "built on it")), simple_reply(EPERM, kMiB));
    links_.pop_back();
    EXPECT_EQ(engine.exchange(change), simple_reply(0, 0));
  }
}

TEST_F(NbdSession, OverTcpADeadClientTakesNothingFromASuccessorThatHasOnlyRead) {
  is_tcp_ = true;
  for (const bool is_reset : {false, true}) {
    FakeLink& dead = connect();
    dead.confirms = false;
    FakeLink& successor = connect();
    successor.exchange(request(kRead, 0, 3));
    const int calls = volume_.calls;
    EXPECT_EQ(dead.exchange(write_request(0, "old")).size(), 1);
    dead.has_hung_up = is_reset;
    dead.exchange();
    EXPECT_EQ(dead.status.has_value(), !is_reset);
    EXPECT_EQ(volume_.calls, calls);
    EXPECT_EQ(successor.exchange(write_request(kMiB, "new")), simple_reply(0, kMiB));
    dead.exchange();
    EXPECT_FALSE(dead.status);
    EXPECT_FALSE(volume_.content.starts_with("old"));
  }
}

TEST_F(NbdSession, AProbeOfADeviceEndsNobodyWhateverWasWrittenThroughItBefore) {
  volume_.is_mapped = true;
  FakeLink& device = connect();
  device.exchange(write_request(0, "mkfs"));
  volume_.is_mapped = false;
  is_tcp_ = true;
  for (const char* name : {"vol", "vol@exclusive"}) {
    FakeLink& engine = connect(go(name));
    for (int growth = 0; growth < 2; ++growth) {
      device.exchange(request(kRead, 0, 3));
      EXPECT_EQ(engine.exchange(write_request(0, "one")), simple_reply(0, 0));
    }
    EXPECT_EQ(device.exchange(write_request(0, "two")), simple_reply(0, 0));
    EXPECT_EQ(engine.exchange(write_request(0, "old")), "");
  }
}

TEST_F(NbdSession, AtTheUnixSocketNoWriteLandsOnThatOfAnotherProgramThatIsConnected) {
  FakeLink& proxy = connect("");
  proxy.program_name = "proxy";
  proxy.exchange(go("vol"));
  connect().exchange(write_request(0, "tool"));
  links_.pop_back();
  FakeLink& successor = connect();
  successor.exchange(request(kRead, 0, 3));
  EXPECT_EQ(proxy.exchange(write_request(0, "one")), simple_reply(0, 0));
  EXPECT_EQ(successor.exchange(write_request(0, "new")), simple_reply(0, 0));
  EXPECT_EQ(proxy.exchange(write_request(0, "old")), "");
  EXPECT_TRUE(volume_.content.starts_with("new"));
}

TEST_F(NbdSession, NothingLandsOnceAnExclusiveSuccessorHasAskedForAnything) {
  for (const bool is_tcp : {false, true}) {
    is_tcp_ = is_tcp;
    for (const char* name : {"vol", "vol@exclusive"}) {
      links_.clear();
      FakeLink& dead = connect(go(name));
      connect(go("vol@exclusive")).exchange(request(kRead, kMiB, 1) + request(kDisconnect, 0, 0));
      links_.pop_back();
      const int calls = volume_.calls;
      for (const Bytes& late : {write_request(0, "old"), request(kTrim, 0, 3),
                                request(kWriteZeroes, 0, 3, command_flag::kNoHole)}) {
        EXPECT_EQ(dead.exchange(late), simple_reply(EPERM, 0));
      }
      EXPECT_EQ(volume_.calls, calls);
    }
  }
}

TEST_F(NbdSession, NoReaderAndNoHandshakeEndsAnExclusiveEngine) {
  is_tcp_ = true;
  FakeLink& engine = connect(go("vol@exclusive"));
  EXPECT_EQ(engine.session->export_name(), "vol");
  for (const char* name : {"vol", "vol@exclusive@read-only"}) {
    EXPECT_EQ(connect(go(name)).exchange(write_request(0, "six")), simple_reply(EPERM, 0));
    links_.back().exchange(request(kRead, 0, 3));
    links_.pop_back();
    EXPECT_EQ(engine.exchange(write_request(0, "one")), simple_reply(0, 0));
  }
  connect(go("vol@exclusive"));
  EXPECT_EQ(engine.exchange(write_request(0, "two")), simple_reply(0, 0));
}

TEST_F(NbdSession, AnExclusiveConnectionToAnEndedNameDoesNotHoldTheNext) {
  catalog_.add("vol@2", kSize);
  commons_->volume_behind = [](const std::string& name) { return name.substr(0, 3); };
  connect(go("vol@exclusive")).exchange(write_request(0, "old"));
  EXPECT_EQ(connect(go("vol@2")).exchange(write_request(0, "new")), simple_reply(0, 0));
}

TEST_F(NbdSession, ARequestThatGetsNoAnswerEndsItsConnection) {
  volume_.failure = Error{"closed", kNoAnswer};
  for (const bool is_late : {false, true}) {
    for (const Bytes& asked : {write_request(0, "new"), request(kRead, 0, 3),
                               request(kWriteZeroes, 0, 512, command_flag::kNoHole)}) {
      volume_.stalled = is_late;
      FakeLink& link = connect();
      EXPECT_EQ(link.exchange(asked), "");
      volume_.end_stall();
      EXPECT_EQ(link.exchange(), "");
      EXPECT_TRUE(link.session->finished());
    }
  }
}

TEST_F(NbdSession, ARequestThatFailsEndsNobody) {
  is_tcp_ = true;
  FakeLink& old = connect();
  old.exchange(write_request(0, "old"));
  FakeLink& engine = connect();
  for (const bool fails_later : {false, true}) {
    volume_.failure = Error{"withdrawn"};
    volume_.stalled = fails_later;
    old.exchange(write_request(0, Bytes(512, 'o')) + request(kRead, 0, 512));
    volume_.end_stall();
    volume_.failure.reset();
    EXPECT_EQ(engine.exchange(write_request(0, "new")), simple_reply(0, 0));
  }
}

TEST_F(NbdSession, AWriteThatWasUnderWayBeforeAClientCameTakesNothingFromIt) {
  is_tcp_ = volume_.stalled = true;
  connect().exchange(write_request(0, Bytes(512, 'o')));
  FakeLink& successor = connect();
  volume_.end_stall();
  EXPECT_EQ(successor.exchange(write_request(0, "new")), simple_reply(0, 0));
}

TEST_F(NbdSession, OverTcpAWriterKeepsItsPartBetweenOthersHoweverManyRangesTheyWrite) {
  is_tcp_ = true;
  FakeLink& middle = connect();
  FakeLink& around = connect();
  for (std::size_t i = 0; i < 2 * Ranges::kMostRanges; ++i) {
    around.exchange(write_request(2 * i, "n") + write_request(2 * kMiB + 2 * i, "n"));
  }
  EXPECT_EQ(middle.exchange(write_request(kMiB, "o")), simple_reply(0, kMiB));
  EXPECT_EQ(middle.exchange(write_request(0, "o")), "");
}

TEST_F(NbdSession, NoHoleErasesNothingThatWasWrittenAfterItShowed) {
  volume_.content.assign(kSize, 'x');
  volume_.stalled = true;
  FakeLink& filler = connect();
  filler.exchange(request(kWriteZeroes, 0, kSize, command_flag::kNoHole));
  ASSERT_EQ(volume_.content.back(), '\0');
  connect().exchange(write_request(kSize - 512, Bytes(512, 'n')));
  volume_.end_stall();
  EXPECT_EQ(filler.exchange(), simple_reply(0, 0));
  EXPECT_TRUE(volume_.content == Bytes(kSize - 512, '\0') + Bytes(512, 'n'));
}

TEST_F(NbdSession, NoHoleLeavesNoneBesideAnothersWrite) {
  volume_.stalled = true;
  FakeLink& filler = connect();
  filler.exchange(request(kWriteZeroes, 0, kSize, command_flag::kNoHole));
  connect().exchange(write_request(kSize - 1024, Bytes(512, 'n')));
  volume_.end_stall();
  EXPECT_EQ(filler.exchange(), simple_reply(0, 0));
  EXPECT_EQ(volume_.written_since_zeroing, kSize);
  EXPECT_EQ(std::ranges::count(volume_.content, 'n'), 512);
}

TEST_F(NbdSession, NoHoleLeavesNoneBetweenThousandsOfAnothersWrites) {
  constexpr std::uint64_t kWrites = 3000;
  volume_.stalled = true;
  FakeLink& filler = connect();
  filler.exchange(request(kWriteZeroes, 0, kSize, command_flag::kNoHole));
  volume_.stalled = false;
  FakeLink& other = connect();
  for (std::uint64_t i = 1; i <= kWrites; ++i) {
    other.exchange(write_request(kSize - i * 1024, Bytes(512, 'n')));
  }
  volume_.end_stall();
  EXPECT_EQ(filler.exchange(), simple_reply(0, 0));
  EXPECT_EQ(volume_.written_since_zeroing, kSize);
  EXPECT_EQ(std::ranges::count(volume_.content, 'n'), kWrites * 512);
}

TEST_F(NbdSession, TheReadOnlyNameChangesNothingAndEndsNobody) {
  is_tcp_ = true;
  FakeLink& engine = connect();
  FakeLink& backup = connect(go("vol@read-only"));
  EXPECT_EQ(backup.session->export_name(), "vol");
  for (const Bytes data : {"one", "two"}) {
    EXPECT_EQ(engine.exchange(write_request(0, data)), simple_reply(0, 0));
    EXPECT_EQ(backup.exchange(write_request(0, "six")), simple_reply(EPERM, 0));
    EXPECT_EQ(backup.exchange(request(kRead, 0, 3)), simple_reply(0, 0) + data);
  }
}

TEST_F(NbdSession, OverTcpADeadClientLosesToASuccessorThatWasConnectedBeforeIt) {
  is_tcp_ = true;
  FakeLink& spare = connect();
  FakeLink& dead = connect();
  spare.exchange(write_request(0, "new"));
  dead.exchange(write_request(0, "old"));
  EXPECT_FALSE(dead.status);
  EXPECT_TRUE(volume_.content.starts_with("new"));
}

TEST_F(NbdSession, OverTcpALongZeroingEndsThoughAReaderKeepsReadingItsRange) {
  is_tcp_ = true;
  FakeLink& older = connect();
  FakeLink& reader = connect(go("vol@read-only"));
  older.unread = request(kWriteZeroes, 0, kSize, command_flag::kNoHole);
  Bytes replies;
  for (std::size_t step = 0; step < kSize / kMiB; ++step) {
    reader.exchange(request(kRead, 0, 1));
    volume_.stalled = true;
    replies += older.exchange();
    volume_.end_stall();
  }
  EXPECT_EQ(replies, simple_reply(0, 0));
}

TEST_F(NbdSession, OverTcpWritersShareAnExportWhileTheirRangesAreApartAndFew) {
  is_tcp_ = true;
  FakeLink& older = connect();
  FakeLink& newer = connect();
  for (std::size_t i = 0; i < Ranges::kMostRanges; ++i) newer.exchange(write_request(2 * i, "n"));
  EXPECT_EQ(older.exchange(write_request(1, "o")), simple_reply(0, 1));
  newer.exchange(write_request(kMiB, "n"));
  EXPECT_EQ(older.exchange(write_request(kMiB, "o")), "");
  EXPECT_EQ(volume_.content[kMiB], 'n');
}

TEST_F(NbdSession, OnAUnixSocketAnOlderConnectionGoesOnWriting) {
  FakeLink& older = connect();
  connect().exchange(write_request(0, "new"));
  EXPECT_EQ(older.exchange(write_request(0, "newest")), simple_reply(0, 0));
  EXPECT_TRUE(volume_.content.starts_with("newest"));
}

TEST_F(NbdSession, AHeldBackConnectionSurvivesSiblingsAndNewReaders) {
  is_tcp_ = true;
  FakeLink& sibling = connect();
  FakeLink& held = stalled_with_old_write();
  sibling.exchange(write_request(9, "other"));
  connect(go("vol@read-only")).exchange(request(kRead, 0, 1));
  volume_.end_stall();
  held.exchange();
  EXPECT_TRUE(held.status);
  EXPECT_TRUE(volume_.content.starts_with("old"));
}

}  // namespace
}  // namespace tidemark::nbd
