#include "nbd/server.h"

#include <gmock/gmock.h>
#include <libnbd.h>
#include <spdlog/logger.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <filesystem>
#include <fstream>
#include <future>
#include <thread>

#include "nbd/tests/memory_backend.h"
#include "nbd/tests/wire.h"
#include "os/clock.h"
#include "os/event_loop.h"

namespace tidemark::nbd {
namespace {

namespace asio = boost::asio;
namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using Client = std::shared_ptr<nbd_handle>;
using RawSocket = asio::local::stream_protocol::socket;

constexpr std::size_t kSize = 40 * kMiB;
// A write behind these has to wait.
constexpr int kTrimsThatFillAConnection = kConnectionBytes / kRequestOverheadBytes;

// The server runs on a thread of its own, and libnbd blocks the test's.
class NbdServer : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(folder_.data()), nullptr);
    path_ = folder_ + "/nbd.sock";
    restart({});
  }
  void TearDown() override {
    on_loop([&] { server_.reset(); });
    loop_.stop();
    thread_.join();
    fs::remove_all(folder_);
  }

  template <typename F>
  std::invoke_result_t<F> on_loop(F task) {
    std::packaged_task<std::invoke_result_t<F>()> call(task);
    auto result = call.get_future();
    loop_.post([call = std::move(call)]() mutable { call(); });
    return result.get();
  }
  template <typename F>
  void await(F condition) {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (!on_loop(condition)) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::sleep_for(1ms);
    }
  }
  void await_connections(std::size_t count) {
    await([&] { return server_->connection_count() == count; });
  }

  void restart(Limits limits) {
    on_loop([&] {
      server_.reset();
      server_ =
          Server::listen(loop_, catalog_, {path_, TcpEndpoint{"127.0.0.1"}}, log_, limits).value();
    });
  }
  Status try_listen(const std::string& path) {
    return on_loop([&]() -> Status {
      TRY(Server::listen(loop_, catalog_, {path}, log_));
      return {};
    });
  }

  static Client client_for(const char* name) {
    Client client(nbd_create(), nbd_close);
    nbd_set_export_name(client.get(), name);
    nbd_add_meta_context(client.get(), LIBNBD_CONTEXT_BASE_ALLOCATION);
    return client;
  }
  Client connect(Client client = client_for("vol")) {
    EXPECT_EQ(nbd_connect_unix(client.get(), path_.c_str()), 0) << nbd_get_error();
    return client;
  }
  Client connect_over_tcp(Client client = client_for("vol")) {
    const std::string port = std::to_string(server_->tcp_port());
    EXPECT_EQ(nbd_connect_tcp(client.get(), "127.0.0.1", port.c_str()), 0) << nbd_get_error();
    return client;
  }
  RawSocket connect_raw(const Bytes& first_bytes) {
    RawSocket socket(context_);
    socket.connect(path_);
    socket.wait(RawSocket::wait_read);
    if (!first_bytes.empty()) socket.send(asio::buffer(first_bytes));
    return socket;
  }
  static Bytes read(const Client& client, std::uint64_t offset, std::size_t length) {
    Bytes data(length, '?');
    EXPECT_EQ(nbd_pread(client.get(), data.data(), length, offset, 0), 0) << nbd_get_error();
    return data;
  }
  static bool write(const Client& client, std::uint64_t offset, ByteView data, int flags = 0) {
    return nbd_pwrite(client.get(), data.data(), data.size(), offset, flags) == 0;
  }

  std::string folder_ = "/tmp/tidemark-nbd-XXXXXX";
  std::string path_;
  asio::io_context context_;
  std::unique_ptr<env::Clock> clock_ = os::make_clock(0ns, 0).value();
  os::EventLoop loop_{*clock_};
  spdlog::logger log_{"nbd"};
  MemoryCatalog catalog_;
  MemoryExport& volume_ = catalog_.add("vol", kSize);
  MemoryExport& other_ = catalog_.add("other", kMiB);
  std::unique_ptr<Server> server_;
  std::thread thread_{[this] { loop_.run(); }};
};

TEST_F(NbdServer, OverTcpADeadClientsWriteDoesNotChangeWhatItsSuccessorHasRead) {
  on_loop([&] { volume_.stalled = true; });
  asio::ip::tcp::socket dead(context_);
  dead.connect({asio::ip::address_v4::loopback(), server_->tcp_port()});
  asio::write(dead, asio::buffer(hello() + option(Option::kExportName, "vol")));
  Bytes handshake(18 + 10, '\0');  // Unread bytes would make its close a reset.
  asio::read(dead, asio::buffer(handshake));
  asio::write(dead,
              asio::buffer(repeated(request(Command::kTrim, kMiB, 512), kTrimsThatFillAConnection) +
                           write_request(0, "old")));
  await([&] { return volume_.calls == kTrimsThatFillAConnection; });
  dead.non_blocking(true);
  const Bytes more = write_request(kMiB, Bytes(kMaxPayloadBytes, 'x'));
  boost::system::error_code full;
  asio::write(dead, asio::buffer(more), full);
  ASSERT_EQ(full, asio::error::would_block);
  dead.close();

  const Client successor = connect_over_tcp();
  auto first = std::async([&] { return read(successor, 0, 3); });
  await([&] { return volume_.calls > kTrimsThatFillAConnection; });
  on_loop([&] { volume_.end_stall(); });
  const Bytes before = first.get();
  await_connections(1);
  EXPECT_EQ(read(successor, 0, 3), before);
}

TEST_F(NbdServer, OverTcpALiveClientOverwritesWhatABackupHasRead) {
  for (const bool structured : {false, true}) {
    const Client engine = client_for("vol");
    nbd_set_request_structured_replies(engine.get(), structured);
    connect_over_tcp(engine);
    const Client backup = connect_over_tcp(client_for("vol@read-only"));
    EXPECT_EQ(nbd_is_read_only(backup.get()), 1);
    EXPECT_EQ(nbd_can_multi_conn(backup.get()), 1);
    const Client plain_reader = connect_over_tcp();
    for (const char* data : {"one", "two", "six"}) {
      EXPECT_NE(read(backup, 0, 3), data);
      EXPECT_NE(read(plain_reader, 0, 3), data);
      ASSERT_TRUE(write(engine, 0, data)) << nbd_get_error();
      EXPECT_EQ(read(engine, 0, 3), data);
    }
  }
}

TEST_F(NbdServer, LibnbdWritesAndReadsInEveryDialect) {
  const Client simple = client_for("vol");
  nbd_set_request_structured_replies(simple.get(), false);
  const Client padded = client_for("vol");
  nbd_set_handshake_flags(padded.get(), 0);  // Forces NBD_OPT_EXPORT_NAME.
  const Client tcp = connect_over_tcp();
  char fill = 'a';
  for (const Client& client : {tcp, connect(), connect(simple), connect(padded)}) {
    EXPECT_EQ(nbd_get_size(client.get()), kSize);
    EXPECT_EQ(nbd_can_multi_conn(client.get()), client == tcp ? 0 : 1);
    for (const std::size_t length : {1U, 4096U, 100'001U, kMaxPayloadBytes}) {
      const Bytes data(length, fill++);
      ASSERT_TRUE(write(client, 3, data)) << nbd_get_error();
      EXPECT_TRUE(read(client, 3, length) == data);
    }
    EXPECT_EQ(nbd_shutdown(client.get(), 0), 0);
  }
  await_connections(0);
}

TEST_F(NbdServer, ZeroesTrimsSyncsAndMaps) {
  const Client client = connect();
  ASSERT_TRUE(write(client, 0, Bytes(4096, 'x'), LIBNBD_CMD_FLAG_FUA));
  EXPECT_EQ(nbd_trim(client.get(), 512, 512, LIBNBD_CMD_FLAG_FUA), 0);
  EXPECT_EQ(nbd_zero(client.get(), 1024, 2048, LIBNBD_CMD_FLAG_FAST_ZERO), 0);
  EXPECT_EQ(nbd_cache(client.get(), 4096, 0, 0), 0);
  EXPECT_EQ(nbd_flush(client.get(), 0), 0);
  EXPECT_EQ(on_loop([&] { return volume_.durable_calls; }), 3);

  std::vector<std::uint32_t> map;
  const nbd_extent_callback keep{
      [](void* out, const char*, std::uint64_t, std::uint32_t* entries, std::size_t count, int*) {
        static_cast<decltype(map)*>(out)->assign(entries, entries + count);
        return 0;
      },
      &map};
  ASSERT_EQ(nbd_block_status(client.get(), 4096, 0, keep, 0), 0);
  EXPECT_THAT(map, ElementsAre(512, 0, 512, 3, 1024, 0, 1024, 3, 1024, 0));
  ASSERT_EQ(nbd_block_status(client.get(), 4096, 512, keep, LIBNBD_CMD_FLAG_REQ_ONE), 0);
  EXPECT_THAT(map, ElementsAre(512, 3));

  on_loop([&] { volume_.failure = Error{"the disk is full", ENOSPC}; });
  EXPECT_FALSE(write(client, 0, "x"));
  EXPECT_EQ(nbd_get_errno(), ENOSPC);
}

class FirstSectorChanged : public Bitmap {
 public:
  std::string name() const override { return "monday"; }
  void status(std::uint64_t /*offset*/, std::uint64_t length,
              Callback<Result<std::vector<Run>>> done) override {
    done(std::vector<Run>{{512, false}, {length - 512, true}});
  }
};

TEST_F(NbdServer, ListsABitmapForTheQueriesThatQemuDoes) {
  on_loop([&] { volume_.changes = std::make_shared<FirstSectorChanged>(); });
  const Client client = client_for("vol");
  nbd_set_opt_mode(client.get(), true);
  connect(client);
  auto listed = [&](const char* query) {
    nbd_clear_meta_contexts(client.get());
    if (query != nullptr) nbd_add_meta_context(client.get(), query);
    std::vector<std::string> names;
    auto keep = [](void* out, const char* name) {
      static_cast<decltype(names)*>(out)->emplace_back(name);
      return 0;
    };
    EXPECT_GE(nbd_opt_list_meta_context(client.get(), {keep, &names}), 0);
    return names;
  };
  EXPECT_THAT(listed(nullptr), ElementsAre("base:allocation", "qemu:dirty-bitmap:monday"));
  for (const char* query : {"qemu:", "qemu:dirty-bitmap:", "qemu:dirty-bitmap:monday"}) {
    EXPECT_THAT(listed(query), ElementsAre("qemu:dirty-bitmap:monday"));
  }
  EXPECT_THAT(listed("qemu:dirty-bitmap:mon"), ElementsAre());
  EXPECT_THAT(listed("base:"), ElementsAre("base:allocation"));
}

TEST_F(NbdServer, AnswersWithOneChunkForEachSelectedContext) {
  on_loop([&] { volume_.changes = std::make_shared<FirstSectorChanged>(); });
  using Maps = std::map<std::string, std::vector<std::uint32_t>>;
  auto maps_of = [&](const std::vector<const char*>& contexts, std::uint32_t flags = 0) {
    const Client client = client_for("vol");
    nbd_clear_meta_contexts(client.get());
    for (const char* context : contexts) nbd_add_meta_context(client.get(), context);
    Maps maps;
    const nbd_extent_callback keep{[](void* out, const char* context, std::uint64_t,
                                      std::uint32_t* entries, std::size_t count, int*) {
                                     (*static_cast<Maps*>(out))[context].assign(entries,
                                                                                entries + count);
                                     return 0;
                                   },
                                   &maps};
    EXPECT_EQ(nbd_block_status(connect(client).get(), 2048, 0, keep, flags), 0);
    return maps;
  };
  const char* const base = "base:allocation";
  const char* const monday = "qemu:dirty-bitmap:monday";
  EXPECT_EQ(maps_of({monday}), (Maps{{monday, {512, 1, 1536, 0}}}));
  EXPECT_EQ(maps_of({monday, base}), (Maps{{base, {2048, 3}}, {monday, {512, 1, 1536, 0}}}));
  EXPECT_EQ(maps_of({monday, base}, LIBNBD_CMD_FLAG_REQ_ONE),
            (Maps{{base, {2048, 3}}, {monday, {512, 1}}}));
  EXPECT_EQ(maps_of({"qemu:dirty-bitmap:", "qemu:dirty-bitmap:sunday", base}),
            (Maps{{base, {2048, 3}}}));
}

TEST_F(NbdServer, ListsExportsAndRefusesOthers) {
  const Client client = client_for("missing");
  nbd_set_opt_mode(client.get(), true);
  connect(client);
  std::vector<std::string> names;
  const nbd_list_callback keep{[](void* out, const char* name, const char*) {
                                 static_cast<decltype(names)*>(out)->emplace_back(name);
                                 return 0;
                               },
                               &names};
  EXPECT_EQ(nbd_opt_list(client.get(), keep), 2);
  EXPECT_THAT(names, ElementsAre("other", "vol"));
  EXPECT_EQ(nbd_opt_go(client.get()), -1);
  EXPECT_EQ(nbd_get_errno(), ENOENT);
}

TEST_F(NbdServer, DisconnectEndsOnlyThatExportsConnections) {
  const Client client = connect();
  const Client bystander = connect(client_for("other"));
  on_loop([&] { volume_.on_call = [&] { server_->disconnect("vol"); }; });
  EXPECT_FALSE(write(client, 0, "x"));
  EXPECT_TRUE(write(bystander, 0, "x"));
  on_loop([&] { server_->disconnect_all(); });
  EXPECT_FALSE(write(bystander, 0, "x"));
}

TEST_F(NbdServer, AResentAndOverwrittenWriteDoesNotComeBackAfterAStall) {
  // Only a client that says goodbye and still listens is waiting for its writes.
  for (const auto& [goodbye, listens] : {std::pair(false, false), {true, false}, {false, true}}) {
    await_connections(0);
    on_loop([&] {
      volume_.calls = 0;
      volume_.stalled = true;
    });
    RawSocket dropped = connect_raw(hello() + go("vol"));
    asio::write(dropped, asio::buffer(repeated(request(Command::kTrim, 512, 512),
                                               kTrimsThatFillAConnection + 1) +
                                      write_request(0, "old") +
                                      (goodbye ? request(Command::kDisconnect, 0, 0) : "")));
    await([&] { return volume_.calls >= kTrimsThatFillAConnection - 1; });
    listens ? dropped.shutdown(RawSocket::shutdown_send) : dropped.close();
    on_loop([&] { volume_.stalled = false; });
    const Client client = connect();
    ASSERT_TRUE(write(client, 0, "old"));
    ASSERT_TRUE(write(client, 0, "new"));
    on_loop([&] { volume_.end_stall(); });
    await_connections(1);
    EXPECT_EQ(read(client, 0, 3), "new");
  }
}

TEST_F(NbdServer, WritesBeforeADisconnectAreDoneThoughAnotherConnectionGoesOn) {
  on_loop([&] { volume_.stalled = true; });
  const Client leaving = connect();
  for (int i = 0; i <= kTrimsThatFillAConnection; ++i) nbd_aio_trim(leaving.get(), 512, 512, {}, 0);
  const std::int64_t last = nbd_aio_pwrite(leaving.get(), "last", 4, 0, {}, 0);
  ASSERT_EQ(nbd_aio_disconnect(leaving.get(), 0), 0);
  while (nbd_aio_get_direction(leaving.get()) != LIBNBD_AIO_DIRECTION_READ) {
    ASSERT_EQ(nbd_poll(leaving.get(), -1), 1);
  }
  await([&] { return volume_.calls >= kTrimsThatFillAConnection - 1; });
  on_loop([&] { volume_.stalled = false; });
  const Client sibling = connect();
  ASSERT_TRUE(write(sibling, 20, "other"));
  on_loop([&] { volume_.end_stall(); });
  while (nbd_poll(leaving.get(), -1) == 1) {
  }
  EXPECT_EQ(nbd_aio_command_completed(leaving.get(), last), 1) << nbd_get_error();
  EXPECT_EQ(read(sibling, 0, 4), "last");
}

TEST_F(NbdServer, AnswersMayOutliveTheServer) {
  on_loop([&] { volume_.stalled = true; });
  const RawSocket socket = connect_raw(hello() + go("vol") + write_request(0, "x"));
  await([&] { return volume_.calls == 1; });
  on_loop([&] {
    server_.reset();
    volume_.end_stall();
  });
  EXPECT_FALSE(fs::exists(path_));
}

TEST_F(NbdServer, ASlowHandshakeIsEnded) {
  restart({.patience = 60ms});
  const RawSocket silent = connect_raw("");
  await_connections(0);
}

TEST_F(NbdServer, StuckClientsGiveUpTheirMemoryToOthers) {
  restart({.patience = 3s});
  const Bytes read_and_never_look = hello() + go("vol") + request(Command::kRead, 0, 30 * kMiB);
  const RawSocket first = connect_raw(read_and_never_look);
  const RawSocket second = connect_raw(read_and_never_look);
  await([&] { return volume_.calls == 2; });
  EXPECT_EQ(read(connect(), 0, kMaxPayloadBytes).find('?'), Bytes::npos);
}

TEST_F(NbdServer, ALargeReadPassesReadersThatKeepTheMemory) {
  restart({.patience = 1h});
  const Bytes read_and_never_look = hello() + go("vol") + request(Command::kRead, 0, 30 * kMiB);
  const RawSocket first = connect_raw(read_and_never_look);
  const RawSocket second = connect_raw(read_and_never_look);
  await([&] { return volume_.calls == 2; });
  const Bytes data = repeated("seven b", kMaxPayloadBytes / 7);
  on_loop([&] { volume_.content.replace(5, data.size(), data); });
  const Client simple = client_for("vol");
  nbd_set_request_structured_replies(simple.get(), false);
  for (const Client& client : {connect(), connect(simple)}) {
    EXPECT_TRUE(read(client, 5, data.size()) == data);
  }
}

TEST_F(NbdServer, ManyClientsThatAskAtOnceKeepNoTimerWaiting) {
  constexpr int kClients = 200;
  std::vector<RawSocket> clients;
  clients.reserve(kClients);
  for (int i = 0; i < kClients; ++i) clients.push_back(connect_raw(hello() + go("vol")));
  await([&] { return server_->usage()["vol"].clients == kClients; });
  int most_between_ticks = 0;
  std::unique_ptr<env::Timer> ticker;
  on_loop([&] {
    for (RawSocket& client : clients) {
      client.send(asio::buffer(repeated(request(Command::kRead, 0, 256 * kKiB), 4)));
    }
    ticker = loop_.timer([&, seen = 0]() mutable {
      const int calls = volume_.calls - std::exchange(seen, volume_.calls);
      most_between_ticks = std::max(most_between_ticks, calls);
      ticker->set(0ns);
    });
    ticker->set(0ns);
  });
  await([&] { return volume_.calls >= kClients; });
  on_loop([&] { ticker.reset(); });
  EXPECT_LE(most_between_ticks, 16);
}

TEST_F(NbdServer, RepliesThatOtherThreadsSendArriveWholeBetweenThoseOfWrites) {
  constexpr std::size_t kDepth = 64;
  const Bytes data = repeated("seven b", kMiB / 7);
  on_loop([&] { volume_.content.replace(0, data.size(), data); });
  const auto hammer = [&] {
    const Client client = connect();
    for (std::size_t round = 0; round < 20; ++round) {
      std::array<Bytes, kDepth> got;
      for (std::size_t i = 0; i < kDepth; ++i) {
        got[i].resize(1 + (round + i) * (round + i) * 37);
        nbd_aio_pread(client.get(), got[i].data(), got[i].size(), i, {}, 0);
        nbd_aio_pwrite(client.get(), data.data(), 512, 2 * kMiB, {}, 0);
      }
      while (nbd_aio_in_flight(client.get()) > 0) ASSERT_EQ(nbd_poll(client.get(), -1), 1);
      for (std::size_t i = 0; i < kDepth; ++i) ASSERT_TRUE(got[i] == data.substr(i, got[i].size()));
    }
  };
  std::array<std::jthread, 4> clients;
  for (std::jthread& client : clients) client = std::jthread(hammer);
}

TEST_F(NbdServer, ADisconnectStillSendsWhatWasHandedOverAndWhatFollowsIt) {
  constexpr std::size_t kReplyBytes = 16 + 64 * kKiB;
  on_loop([&] { volume_.stalled = true; });
  RawSocket client = connect_raw(hello() + option(Option::kExportName, "vol") +
                                 repeated(request(Command::kRead, 0, 64 * kKiB), 2));
  await([&] { return volume_.calls == 2; });
  on_loop([&] {
    volume_.held[0]();
    loop_.post([&] {  // Behind the connection's turn, and before the job that this hands over.
      volume_.held[1]();
      server_.reset();
    });
  });
  Bytes all;
  boost::system::error_code end;
  EXPECT_EQ(asio::read(client, asio::dynamic_buffer(all), end), 18 + 10 + 2 * kReplyBytes);
}

TEST_F(NbdServer, ConnectionsAreLimited) {
  restart({.connections = 1});
  const Client first = connect();
  EXPECT_EQ(nbd_connect_unix(client_for("vol").get(), path_.c_str()), -1);
  EXPECT_TRUE(write(first, 0, "x"));
}

TEST_F(NbdServer, TheSocketIsPrivateAndOnlyAStaleOneIsReplaced) {
  EXPECT_EQ(fs::status(path_).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_THAT(try_listen(path_).error().message, HasSubstr("already running"));
  EXPECT_TRUE(write(connect(), 0, "x"));

  std::ofstream(folder_ + "/file") << "precious";
  EXPECT_FALSE(try_listen(folder_ + "/file"));
  EXPECT_EQ(fs::file_size(folder_ + "/file"), 8);

  asio::local::stream_protocol::acceptor(context_, folder_ + "/stale").close();
  EXPECT_TRUE(try_listen(folder_ + "/stale"));
}

}  // namespace
}  // namespace tidemark::nbd
