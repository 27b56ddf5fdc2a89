// A promotion carries out the plan that it showed, whatever an earlier one left with the nodes.
#include <gmock/gmock.h>

#include "history/tests/rig.h"
#include "simulator/tests/scenario.h"
#include "wire/members.h"

namespace tidemark::history {
namespace {

using testing::HasSubstr;

class Plan : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.start(simulator::kLight));
    rig.run_for(3s);
    ASSERT_OK(rig.catch_up());
    simulator::cut_power(rig, "east");
    rig.run_for(1s);
    const proto::Point point = rig.inspect().points.at(1);
    ASSERT_OK(rig.reserve(point));
    past = point.cut();
    rig.oracle().expect_handover(true);
  }

  // As a run that is interrupted after the nodes' votes.
  void leave_votes(const wire::CutName& back_to, bool without_etcd,
                   const std::vector<std::string>& withheld = {}) {
    status::Survey survey(rig.env(), rig.config(), "west");
    rig.wait_for<status::Answers>([&](auto done) { survey.ask_afresh(done); });
    admin::proto::Request order;
    order.mutable_propose()->set_ballot(1);
    order.mutable_propose()->set_is_without_etcd(without_etcd);
    wire::Epoch& epoch = *order.mutable_propose()->mutable_epoch();
    epoch.set_number(2);
    epoch.set_ballot(1);
    epoch.set_source_site("west");
    *epoch.mutable_parent_cut() = survey.highest().committed();
    if (back_to.number() != 0) *epoch.mutable_back_to() = back_to;
    wire::set_withheld(epoch, withheld);
    const auto votes =
        rig.wait_for<status::Answers>([&](auto done) { survey.ask(order, 2s, done); });
    for (const auto& [node, answer] : votes.nodes) ASSERT_TRUE(answer.vote().is_granted());
  }

  Result<wire::Epoch> promote(admin::PromotionOptions options) {
    options.site = "west";
    std::optional<admin::Promotion> promotion;
    return rig.wait_for<Result<wire::Epoch>>([&](auto done) {
      promotion.emplace(rig.env(), rig.config(), options,
                        admin::Promotion::Events{[](const auto&) { return true; }, done});
    });
  }
  void expect_promotion(const admin::PromotionOptions& options) {
    const auto epoch = promote(options);
    ASSERT_OK(epoch);
    EXPECT_EQ(epoch->back_to().number(), options.back_to.number());
    EXPECT_OK(rig.read_back("west"));
  }
  void expect_refusal(const admin::PromotionOptions& options, const std::string& reason) {
    const auto epoch = promote(options);
    EXPECT_THAT(epoch ? "" : epoch.error().message, HasSubstr(reason));
  }

  Rig rig{1, with_history()};
  wire::CutName past;
};

TEST_F(Plan, APlainPromotionDoesNotGoBackForAnEarlierOne) {
  leave_votes(past, false);
  expect_promotion({});
}

TEST_F(Plan, APromotionGoesBackThoughAnEarlierOneDidNot) {
  leave_votes({}, false);
  expect_promotion({.back_to = past});
}

TEST_F(Plan, AnotherThatEtcdCannotRuleOutIsNamedAndCanBeFinished) {
  leave_votes(past, true);
  expect_refusal({}, fmt::format("goes back to cut {}", past.number()));
  expect_refusal({.without_etcd = true}, "nothing was changed");
  EXPECT_EQ(rig.fresh_status("west").role, wire::Role::kStandby);
  expect_promotion({.back_to = past});
}

TEST_F(Plan, TheSameImageCanBeFinishedThoughAWithheldVolumeHasLeftSince) {
  leave_votes({}, true, {"removed"});
  expect_promotion({});
}

TEST_F(Plan, AnotherWhoseHistoryIsGoneCanBeOverruled) {
  leave_votes(past, true);
  expect_promotion({.without_history = true});
}

TEST_F(Plan, ARunFailsIfAnotherHasPromotedTheSiteAtAnotherPoint) {
  ASSERT_OK(promote({}));
  expect_refusal({.back_to = past}, "another promotion");
}

}  // namespace
}  // namespace tidemark::history
