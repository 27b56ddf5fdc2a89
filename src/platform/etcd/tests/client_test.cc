#include "etcd/client.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>

#include "base/check.h"
#include "etcd/checkup.h"
#include "etcd/members.h"
#include "etcd/tests/real_etcd.h"
#include "pki/issue.h"

namespace tidemark::etcd {
namespace {

using env::Revision;
using testing::HasSubstr;
using Swapped = Result<std::optional<Revision>>;

class EtcdClient : public testing::Test {
 protected:
  void start(std::size_t members, Options options = {}) {
    cluster_.emplace(members);
    client_ = connect(io_, cluster_->config(), "a", "a1", options).value();
    read("anything");
  }

  void run_until(auto is_done) {
    for (io_.restart(); !is_done();) CHECK(io_.run_one() > 0);
  }

  template <typename T>
  Result<T> await(auto begin) {
    std::optional<Result<T>> result;
    begin([&](Result<T> answer) { result = std::move(answer); });
    run_until([&] { return result.has_value(); });
    return *result;
  }

  Result<env::Entry> get(env::Etcd& client, const std::string& key) {
    return await<env::Entry>([&](auto done) { client.get(key, done); });
  }

  // Waits out start-up and elections.
  env::Entry read(const std::string& key) {
    for (int tries = 0;; ++tries) {
      const auto entry = get(*client_, key);
      if (entry) return *entry;
      if (tries == 30) throw std::runtime_error(entry.error().message);
    }
  }

  Swapped try_swap(const std::string& key, Revision expected, const Bytes& value) {
    return await<std::optional<Revision>>(
        [&](auto done) { client_->compare_and_swap(key, expected, value, done); });
  }

  // The only writer must never hear that the key had moved.
  void write(const std::string& key, const Bytes& value) {
    for (env::Entry entry = read(key); entry.value != value; entry = read(key)) {
      const Swapped result = try_swap(key, entry.revision, value);
      ASSERT_TRUE(!result || result->has_value());
    }
  }

  Result<std::string> post(const Request& request, std::size_t member = 0) {
    const config::Config& config = cluster_->config();
    Connection connection(io_, config.sites.at("a").etcd[member], {config.tls_dir, "a1"});
    return await<std::string>([&](auto done) { connection.post(request, done); });
  }

  // The line of its metrics that counts its transactions. Empty if no member leads.
  std::string leaders_transactions() {
    for (std::size_t member = 0; member < 3; ++member) {
      if (!says_it_leads(post(status_request(), member).value_or(""))) continue;
      const std::string metrics = post({kMetricsPath}, member).value();
      const std::size_t at = metrics.find(R"(grpc_server_started_total{grpc_method="Txn")");
      return metrics.substr(at, metrics.find('\n', at) - at);
    }
    return "";
  }

  bool remembers(int revision) {
    return post({"/v3/kv/range", fmt::format(R"({{"key":"aw==","revision":"{}"}})", revision)})
        .has_value();
  }

  boost::asio::io_context io_;
  std::optional<RealEtcd> cluster_;
  std::unique_ptr<env::Etcd> client_;
};

TEST_F(EtcdClient, SwapsOnlyAtTheExpectedRevision) {
  start(1);
  EXPECT_EQ(read("k").revision, Revision{});
  const Bytes binary("\0\xff\"\n", 4);
  const Revision first = try_swap("k", Revision{}, binary).value().value();
  EXPECT_EQ(read("k").value, binary);
  EXPECT_EQ(read("k").revision, first);
  EXPECT_EQ(try_swap("k", Revision{}, "late").value(), std::nullopt);
  EXPECT_GT(try_swap("k", first, "").value().value(), first);
  EXPECT_EQ(read("k").value, "");
}

TEST_F(EtcdClient, ReadsAMembersClock) {
  start(1);
  auto now = [] { return std::chrono::system_clock::now().time_since_epoch(); };
  const Nanos before = now();
  const Nanos time = await<Nanos>([&](auto done) { client_->read_clock(0, done); }).value();
  EXPECT_GT(time + 1s, before);
  EXPECT_LE(time, now());
}

TEST_F(EtcdClient, NamesAMembersRunAnewOnlyAfterARestart) {
  start(3);
  auto run_of = [this](env::Etcd& client, std::size_t member) {
    Result<Bytes> run = fail("not asked");
    for (int tries = 0; !run && tries < 30; ++tries) {
      run = await<Bytes>([&](auto done) { client.read_run(member, done); });
    }
    return run.value();
  };
  ASSERT_EQ(client_->count_members(), 3);
  const Bytes first = run_of(*client_, 0);
  const Bytes second = run_of(*client_, 1);
  EXPECT_NE(first, second);
  cluster_->kill(0);
  cluster_->start(0);
  EXPECT_NE(run_of(*client_, 0), first);
  const auto other = connect(io_, cluster_->config(), "a", "a1").value();
  EXPECT_EQ(run_of(*other, 1), second);

  cluster_->kill(0);
  cluster_->kill(2);
  EXPECT_FALSE(await<Bytes>([&](auto done) { other->read_run(1, done); }));
}

TEST_F(EtcdClient, ALatestReadGoesThroughTheLogAndWritesNothing) {
  start(1);
  auto status = [&](const char* pointer) {
    const auto reply = nlohmann::json::parse(post({"/v3/maintenance/status", "{}"}).value());
    return std::stoll(reply.at(nlohmann::json::json_pointer(pointer)).get<std::string>());
  };
  auto latest = [&] {
    return await<env::Entry>([&](auto done) { client_->get_latest("k", done); }).value();
  };
  EXPECT_EQ(latest().revision, Revision{});
  write("k", "value");
  const auto index = status("/raftIndex");
  const auto revision = status("/header/revision");
  const env::Entry plain = read("k");
  EXPECT_EQ(status("/raftIndex"), index);
  const env::Entry entry = latest();
  EXPECT_EQ(entry.value, "value");
  EXPECT_EQ(entry.revision, plain.revision);
  EXPECT_EQ(status("/raftIndex"), index + 1);
  EXPECT_EQ(status("/header/revision"), revision);
}

TEST_F(EtcdClient, ListsAPrefixOfItsOwnGroupOnly) {
  start(1);
  for (const char* key : {"shard/1", "shard/\xff", "shard0", "shar"}) write(key, key);
  ASSERT_TRUE(post(swap_request("/tidemark/mail2/shard/2", Revision{}, "other")));
  const auto list = [&](const std::string& prefix) {
    return await<Entries>([&](auto done) { client_->get_prefix(prefix, done); }).value();
  };
  using testing::Key;
  EXPECT_THAT(list("shard/"), testing::ElementsAre(Key("shard/1"), Key("shard/\xff")));
  EXPECT_EQ(list("shard/\xff").size(), 1);
  EXPECT_EQ(list("").size(), 4);
  EXPECT_THAT(post(get_request("/tidemark/mail/shar")).value(), HasSubstr("kvs"));
}

// Whichever member leads is hit in its turn.
TEST_F(EtcdClient, RidesOutTheDeathOrPauseOfEachMember) {
  start(3);
  for (std::size_t member = 0; member < 3; ++member) {
    cluster_->pause(member);
    write("k", fmt::format("paused {}", member));
    cluster_->resume(member);
  }
  for (std::size_t member = 0; member < 3; ++member) {
    cluster_->kill(member);
    write("k", fmt::format("killed {}", member));
    cluster_->start(member);
  }
  EXPECT_EQ(read("k").value, "killed 2");
}

TEST_F(EtcdClient, ABusyWriterFindsTheLeaderWhereverItBegins) {
  start(3);
  config::Config config = cluster_->config();
  for (int turn = 0; turn < 3; ++turn) {
    std::ranges::rotate(config.sites.at("a").etcd, config.sites.at("a").etcd.begin() + 1);
    client_ = connect(io_, config, "a", "a1").value();
    bool has_found_it = false;
    for (int round = 0; round < 40 && !has_found_it; ++round) {
      const std::string before = leaders_transactions();
      for (int swap = 0; swap < 40; ++swap) write("k", fmt::format("{} {} {}", turn, round, swap));
      has_found_it = leaders_transactions() != before;
    }
    EXPECT_TRUE(has_found_it) << turn;
  }
}

TEST_F(EtcdClient, ASlowWriteIsNeverTakenForALostRace) {
  start(1);
  for (int round = 0; round < 3; ++round) {
    // Leaves idle connections, so that several copies reach the paused member.
    int answers = 0;
    for (int call = 0; call < 4; ++call) client_->get("k", [&](const auto&) { ++answers; });
    run_until([&] { return answers == 4; });
    const Revision before = read("k").revision;
    cluster_->pause(0);
    boost::asio::steady_timer timer(io_, 1s);
    timer.async_wait([&](auto) { cluster_->resume(0); });
    const Swapped result = try_swap("k", before, std::to_string(round));
    EXPECT_TRUE(!result || *result == read("k").revision);
  }
}

std::set<std::string> open_sockets() {
  std::set<std::string> sockets;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const std::string target = std::filesystem::read_symlink(entry);
    if (target.starts_with("socket:")) sockets.insert(target);
  }
  return sockets;
}

TEST_F(EtcdClient, ACallThatEtcdIsTooSlowForCostsNoConnection) {
  start(1);
  const std::set<std::string> before = open_sockets();
  cluster_->pause(0);
  EXPECT_FALSE(get(*client_, "k"));
  cluster_->resume(0);
  read("k");
  EXPECT_THAT(open_sockets(), testing::IsSupersetOf(before));
}

TEST_F(EtcdClient, WithoutAQuorumEveryCallEndsInAnError) {
  start(3);
  cluster_->kill(1);
  cluster_->kill(2);
  std::vector<std::string> errors;
  for (int call = 0; call < 2000; ++call) {
    client_->get("k",
                 [&](const auto& entry) { errors.push_back(entry ? "" : entry.error().message); });
  }
  EXPECT_TRUE(errors.empty());
  run_until([&] { return errors.size() == 2000; });
  EXPECT_THAT(errors, testing::Each(HasSubstr("etcd is not")));
  EXPECT_THAT(errors, testing::Contains(HasSubstr("Connection refused")));
  EXPECT_THAT(errors.front(), HasSubstr("too many calls"));
}

TEST_F(EtcdClient, MayBeDestroyedInItsOwnCallback) {
  start(1);
  int answers = 0;
  for (int call = 0; call < 20; ++call) {
    client_->get("k", [&](const auto&) {
      ++answers;
      client_.reset();
    });
  }
  io_.restart();
  io_.run();
  EXPECT_EQ(answers, 1);
}

TEST_F(EtcdClient, TrimsHistoryUnlessEtcdIsShared) {
  start(1, {.history_revisions = 10});
  int value = 0;
  while (remembers(2) || value == 0) {
    ASSERT_LT(value, 500);
    write("k", std::to_string(++value));
  }
  ASSERT_TRUE(post(swap_request("/zoo", Revision{}, "another program's")));
  const auto shared_since = std::to_underlying(read("k").revision);
  for (int more = 0; more < 50; ++more) write("k", std::to_string(++value));
  EXPECT_TRUE(remembers(static_cast<int>(shared_since)));
}

TEST_F(EtcdClient, RefusesAMemberWhoseCertificateNamesAnotherHost) {
  start(1);
  config::Config config = cluster_->config();
  ASSERT_TRUE(pki::issue(config.tls_dir, {"mail", "etcd", pki::Role::kEtcd, {"other.example"}}));
  cluster_->kill(0);
  cluster_->start(0);
  std::string error;
  for (int tries = 0; tries < 30 && !error.contains("certificate verify failed"); ++tries) {
    const auto entry = get(*client_, "k");
    ASSERT_FALSE(entry);
    error = entry.error().message;
  }
  EXPECT_THAT(error, HasSubstr("certificate verify failed"));
}

TEST_F(EtcdClient, ACheckupCountsACertificateThatHasExpired) {
  start(1);
  const config::Config& config = cluster_->config();
  const auto& members = config.sites.at("a").etcd;
  ASSERT_TRUE(pki::issue(config.tls_dir, {"mail", "etcd", pki::Role::kEtcd, {members[0].host}},
                         std::chrono::days(-1)));
  Checkup checkup(io_, members, {config.tls_dir, "a1"});
  Condition found;
  for (int tries = 0; tries < 10 && !found.certificate_time_left; ++tries) {
    found = await<Condition>([&](auto done) { checkup.run(done); }).value();
  }
  EXPECT_EQ(found.silent_members.size(), 1);
  EXPECT_EQ(found.certificate_time_left, 0s);
}

TEST_F(EtcdClient, IsRefusedWithAStrangersCertificateUntilItIsReplaced) {
  start(1);
  const std::string& dir = cluster_->config().tls_dir;
  ASSERT_TRUE(pki::make_authority(dir + "/other", "other"));
  ASSERT_TRUE(pki::issue(dir + "/other", {"other", "a2"}));
  for (const char* file : {"/a2.crt", "/a2.key"}) {
    std::filesystem::copy(dir + "/other" + file, dir + file);
  }
  client_ = connect(io_, cluster_->config(), "a", "a2").value();
  EXPECT_FALSE(get(*client_, "k"));
  ASSERT_TRUE(pki::issue(dir, {"mail", "a2"}));
  EXPECT_EQ(read("k").revision, Revision{});
}

TEST_F(EtcdClient, PassesOnEtcdsReasonForARefusal) {
  start(1);
  ASSERT_TRUE(post({"/v3/auth/user/add", R"({"name":"root","password":"test"})"}));
  ASSERT_TRUE(post({"/v3/auth/role/add", R"({"name":"root"})"}));
  ASSERT_TRUE(post({"/v3/auth/user/grant", R"({"user":"root","role":"root"})"}));
  ASSERT_TRUE(post({"/v3/auth/enable", "{}"}));
  EXPECT_THAT(get(*client_, "k").error().message, HasSubstr("HTTP 400: CommonName"));
}

TEST_F(EtcdClient, NamesAMissingSiteOrFile) {
  config::Config config{.tls_dir = "/nowhere"};
  EXPECT_THAT(connect(io_, config, "a", "a1").error().message, HasSubstr("site \"a\""));
  config.sites["a"].etcd = {{"127.0.0.1", 1}};
  EXPECT_THAT(connect(io_, config, "a", "a1").error().message, HasSubstr("/nowhere/"));
}

}  // namespace
}  // namespace tidemark::etcd
