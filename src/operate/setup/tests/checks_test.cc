// The findings that a healthy set-up on one machine never gives. tests/operate/test_setup.py has
// the rest.
#include "setup/checks.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "pki/issue.h"

namespace tidemark::setup {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Each;
using testing::Field;
using testing::HasSubstr;
using testing::Not;
using enum Verdict;

auto finding(Verdict verdict, const std::string& text) {
  return AllOf(Field(&Finding::verdict, verdict), Field(&Finding::text, HasSubstr(text)));
}

std::vector<Finding> findings_of(const Visit& visit) {
  Report report;
  check_site({}, visit, report);
  return report.findings;
}

TEST(Doctor, NamesOnlyTheNodesWhoseClockBoundIsTooWide) {
  Visit visit{"east"};
  visit.answers.nodes["near"].mutable_cuts()->set_bound_width_ns(Nanos(200us).count());
  EXPECT_THAT(findings_of(visit), Contains(finding(kOk, "widest bound")));
  visit.answers.nodes["far"].mutable_cuts()->set_bound_width_ns(Nanos(3ms).count());
  EXPECT_THAT(findings_of(visit), Contains(finding(kWarning, "on far will cost cuts")));
}

TEST(Doctor, FailsWhileAShardBlocksTheCuts) {
  Visit visit{"east"};
  visit.answers.nodes["leader"].mutable_cuts()->add_blocking_shards("mbx7");
  EXPECT_THAT(findings_of(visit), Contains(finding(kFailure, "mbx7")));
}

TEST(Doctor, SaysNothingGoodOfALinkThatItCouldNotAskAbout) {
  config::Config config;
  config.nodes["east-0"].address = {"192.0.2.1", 7400};
  Visit visit{"east"};
  visit.answers.silent["east-0"] = "no answer in time";
  Report report;
  check_site(config, visit, report);
  EXPECT_THAT(report.findings, testing::ElementsAre(finding(kFailure, "192.0.2.1:7400")));
}

TEST(Doctor, AsksForTheBuffersThatTheCapAndTheRoundTripNeed) {
  Report slow, fast;
  check_socket_buffers({.bandwidth_cap = 10'000}, 100ms, slow);
  EXPECT_THAT(slow.findings, AllOf(testing::SizeIs(2), Each(finding(kOk, "allows"))));
  check_socket_buffers({.bandwidth_cap = 1'000'000'000'000}, 1s, fast);
  EXPECT_THAT(fast.findings, AllOf(testing::SizeIs(2), Each(finding(kWarning, " 250000000000'"))));
}

TEST(Doctor, RefusesACertificateThatHasExpiredOrSpeaksForAnotherGroup) {
  std::string dir = testing::TempDir() + "tidemark-XXXXXX";
  ASSERT_NE(mkdtemp(dir.data()), nullptr);
  const config::Config config{.group = "mail", .tls_dir = dir};
  EXPECT_TRUE(pki::make_authority(dir, "mail"));
  const auto findings_for = [&](const std::string& group, std::chrono::days life, bool is_usable) {
    EXPECT_TRUE(pki::issue(dir, {group, "operator", pki::Role::kOperator}, life));
    Report report;
    EXPECT_EQ(check_certificates(config, "operator", report), is_usable);
    return report.findings;
  };
  using std::chrono::days;
  EXPECT_THAT(findings_for("mail", days(90), true), Not(Contains(finding(kFailure, ""))));
  EXPECT_THAT(findings_for("mail", days(-1), false), Contains(finding(kFailure, "expired")));
  EXPECT_THAT(findings_for("news", days(90), false), Contains(finding(kFailure, "group news")));
  std::filesystem::remove_all(dir);
}

}  // namespace
}  // namespace tidemark::setup
