#include "etcd/gateway.h"

#include <gtest/gtest.h>

namespace tidemark::etcd {
namespace {

TEST(EtcdGateway, AStrangeReplyIsNeverTakenForAnAbsentKeyOrALostRace) {
  for (const char* reply : {"", "{}", "[]", "null", "<html>", R"({"header":{}})",
                            R"({"header":{"revision":"0"}})", R"({"header":{"revision":"x"}})"}) {
    EXPECT_FALSE(parse_entries(reply)) << reply;
    EXPECT_FALSE(parse_swap(reply)) << reply;
    EXPECT_FALSE(parse_other_keys(reply)) << reply;
  }
}

TEST(EtcdGateway, RefusesDamagedEntries) {
  for (const char* kvs : {"null", "[1]", R"([{"key":"aw=="}])",
                          R"([{"key":"aw==","value":"!","mod_revision":"2"}])"}) {
    EXPECT_FALSE(parse_entries(fmt::format(R"({{"header":{{"revision":"2"}},"kvs":{}}})", kvs)));
  }
}

TEST(EtcdGateway, ARefusalIsOneLineOfText) {
  EXPECT_EQ(describe_refusal(R"({"message":"etcdserver: no leader","code":14})"),
            "etcdserver: no leader");
  EXPECT_EQ(describe_refusal("Not Found\n"), "Not Found\\n");
}

TEST(Gateway, FindsTheStartTimeAmongTheMetrics) {
  const std::string help = "# TYPE process_start_time_seconds gauge\n";
  EXPECT_EQ(parse_start_time(help + "process_start_time_seconds 1.79954e+09\nx 1\n").value(),
            "1.79954e+09");
  EXPECT_FALSE(parse_start_time(help));
  EXPECT_FALSE(parse_start_time(help + "process_start_time_seconds 0\n"));
}

}  // namespace
}  // namespace tidemark::etcd
