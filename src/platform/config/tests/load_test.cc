#include "config/load.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "base/ids.h"

namespace tidemark::config {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

constexpr const char* kText = R"(group = "mail"
first_source = "east"
replication = { enabled = false, cut_period = "50ms" }
storage = { journal_size = 1048576, save_size = "1.5 GiB", spool_size = "2 GiB" }
sites.east.etcd = ["192.0.2.1:2379"]
sites.west.etcd = ["[2001:db8::1]:2379"]
[nodes.e]
site = "east"
address = "127.0.0.1:7400"
data_dir = "e/"
clock_offset = "-3 s"
clock_drift_ppm = -20
[nodes.w]
site = "west"
address = "127.0.0.2:7400"
data_dir = "/srv/w"
http_address = "0.0.0.0:9400"
[shards.s]
home = { east = "e", west = "w" }
volumes = [{ name = "pg.wal", size = "1 GiB", paths = { e = "/dev/vg/wal" } }]
databases = ["db098..db100", "x"]
log_size = "1 MiB"
data_size = "2 MiB"
)";

Result<Config> parse(const std::string& text) { return parse_config(text, "/etc/tm/c.toml"); }

std::string mistake_with(const std::string& from, const std::string& to) {
  const auto config = parse(absl::StrReplaceAll(kText, {{from, to}}));
  return config ? "accepted" : config.error().message;
}

TEST(Config, ADeviceNeedsANameThatOutlastsAReboot) {
  for (const char* name : {"/dev/sdb", "/dev/vdaa2", "/dev/nvme0n1p3", "/dev/dm-4"}) {
    EXPECT_THAT(mistake_with("/dev/vg/wal", name), HasSubstr("another disk after a reboot"));
  }
  for (const char* name : {"/dev/disk/by-id/nvme-x", "/dev/mapper/sdb", "/dev/vdisks/wal"}) {
    EXPECT_EQ(mistake_with("/dev/vg/wal", name), "accepted");
  }
}

TEST(Config, TheExampleLoads) {
  const Config config = load_config(EXAMPLES "/cluster.toml").value();
  EXPECT_EQ(config.tls_dir, EXAMPLES "/tls");
  EXPECT_EQ(config.bandwidth_cap, 300'000'000);
  EXPECT_EQ(config.shards.at("mbx1").volumes.at(1).size, 2 * kTiB);
}

TEST(Config, EverySettingArrivesAlsoFromAWindowsEditor) {
  const Config config =
      parse("\xEF\xBB\xBF" + absl::StrReplaceAll(kText, {{"\n", "\r\n"}})).value();
  EXPECT_FALSE(config.replicate);
  EXPECT_EQ(config.cut_period, 50ms);
  EXPECT_EQ(config.journal_size, kMiB);
  EXPECT_EQ(config.save_size, 1536 * kMiB);
  EXPECT_EQ(config.spool_size, 2 * kGiB);
  EXPECT_EQ(config.sites.at("west").etcd.at(0).host, "2001:db8::1");
  EXPECT_EQ(config.nodes.at("e").nbd_socket, "/etc/tm/e/nbd.sock");
  EXPECT_EQ(config.nodes.at("e").clock_offset, -3s);
  EXPECT_EQ(config.nodes.at("e").clock_drift_ppm, -20);
  EXPECT_EQ(config.nodes.at("w").http_address->port, 9400);
  const std::vector<Volume>& volumes = config.shards.at("s").volumes;
  ASSERT_EQ(volumes.size(), 9);
  EXPECT_EQ(volumes[0].database, "pg");
  EXPECT_EQ(volumes[0].paths.at("e"), "/dev/vg/wal");
  EXPECT_EQ(volumes[1].name, "db098.log");
  EXPECT_EQ(volumes[6].name, "db100.data");
  EXPECT_EQ(volumes[6].size, 2 * kMiB);
}

TEST(Config, AMistakeNamesItsLineAndTheWayOut) {
  struct Case {
    std::string from, to;
    int line;
    std::string advice;
  };
  for (const auto& [from, to, line, advice] : std::vector<Case>{
           {"\"mail\"", "mail", 1, "not valid TOML"},
           {"\"mail\"", "\"../x\"", 1, "cannot be a name"},
           {"group", absl::StrReplaceAll(std::string(500'000, '.'), {{".", "a."}}) + "a", 1,
            "split it"},
           {"source = \"east\"", "source = \"East\"", 2, "did you mean \"east\"?"},
           {"false", "\"no\"", 3, "true or false"},
           {"\"50ms\"", "50", 3, "write a duration"},
           {"enabled = false", "cut_method = \"barrier\"", 3, "delete this line"},
           {"1048576", "\"17 GiB\"", 4, "use 1 MiB to 16 GiB"},
           {"1048576", "\"300 MB\"", 4, "multiple of 512"},
           {"[\"192.0.2.1:2379\"]", "[]", 5, "list the client addresses"},
           {"sites.west.etcd", "#", 5, "two sites"},
           {"[nodes.e]", "[nodes.operator]", 7, "rename the node"},
           {"data_dir = \"e/\"", "", 7, "data_dir: missing"},
           {"e/", std::string(100, 'e'), 7, "shorter nbd_socket"},
           {"127.0.0.1", "0.0.0.0", 9, "name the host"},
           {"data_dir", "datadir", 10, "did you mean \"data_dir\"?"},
           {"e/", "~/e", 10, "full path"},
           {"-20", "nan", 12, "use -100000 to 100000"},
           {"[nodes.w]", "[nodes.e]", 13, "redefine"},
           {"127.0.0.2", "127.0.0.1", 15, "nodes.e.address (line 9)"},
           {"/srv/w", "/etc/tm/x/../e", 16, "nodes.e.data_dir (line 10)"},
           {"9400", "7400", 17, "another port"},
           {", west = \"w\"", "", 19, "add west ="},
           {"west = \"w\"", "west = \"e\"", 19, "not a node of site west"},
           {"{ e = ", "{ f = ", 20, "unknown key"},
           {"} }]", "} }, { name = \"b\", size = \"512 B\", paths.e = \"/dev/vg/wal\" }]", 20,
            "also used"},
           {"\"x\"", "\"db099\"", 21, "already defined"},
           {"db100", "db097", 21, "rising range"},
           {"db100", "dc100", 21, "rising range"},
           {"db100", "db4000000000", 21, "shorten the range"},
           {"databases", "#", 22, "applies only to"},
           {"db098..db100", "db098-db100", 21, "write \"db098..db100\" for a range"},
           {"\"1 MiB\"", "2048", 22, "add the unit"},
       }) {
    EXPECT_THAT(mistake_with(from, to),
                AllOf(StartsWith(fmt::format("/etc/tm/c.toml:{}: ", line)), HasSubstr(advice)));
  }
}

TEST(Config, NamesWithOneVolumeIdAreRefused) {
  std::map<VolumeId, std::string> seen;
  for (std::uint64_t i = 0;; ++i) {
    const std::string name = fmt::format("v{:x}", i * 0x9e3779b97f4a7c15);
    const auto [first, is_new] = seen.emplace(volume_id(name + ".log"), name);
    if (is_new) continue;
    EXPECT_THAT(mistake_with("\"x\"", fmt::format("'{}', '{}'", first->second, name)),
                HasSubstr("same volume id"));
    return;
  }
}

TEST(Config, TenTimesTheUsualGroupLoads) {
  std::string text = kText;
  for (int i = 0; i < 600; ++i) {
    text += fmt::format(
        "[nodes.n{0}]\nsite = 'east'\naddress = 'host{0}:7400'\ndata_dir = '/srv/w'\n"
        "[shards.s{0}]\nhome = {{ east = 'n{0}', west = 'w' }}\n"
        "databases = ['m{1:04}..m{2:04}']\nlog_size = '1GiB'\ndata_size = '1GiB'\n",
        i, i * 7, i * 7 + 6);
  }
  EXPECT_EQ(parse(text).value().shards.at("s599").volumes.back().name, "m4199.data");
}

TEST(Config, WhatIsNoConfigFileIsRefused) {
  EXPECT_THAT(load_config("/dev/zero").error().message, HasSubstr("at most 4 MiB"));
  EXPECT_THAT(load_config(EXAMPLES).error().message, HasSubstr("Is a directory"));
  EXPECT_THAT(load_config(EXAMPLES "/none").error().message, HasSubstr("No such file"));
  EXPECT_THAT(parse(std::string("\xFF\xFEg\0", 4)).error().message, HasSubstr("UTF-8"));
}

}  // namespace
}  // namespace tidemark::config
