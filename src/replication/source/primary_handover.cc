// An owner's part in a handover; see takeover/handover.h.
#include "base/rules.h"
#include "group/config_keeper.h"
#include "source/primary.h"
#include "status/problem_code.h"
#include "takeover/advice.h"

namespace tidemark::source {
namespace {
constexpr Nanos kLongestLagToMove =
    2s;  // If writes pause until the standby has committed the last.

// Until the other site calls, the sender feeds the local copy.
std::string why_not_current(const ship::Sender& sender, Lsn head) {
  const ship::SenderStatus copy = sender.status();
  if (!copy.is_connected) return copy.problem.empty() ? "it has not answered yet" : copy.problem;
  if (!sender.is_shipping() || copy.is_by_reference) return "it is catching up";
  const bool is_late = sender.delivered() < head && copy.unacknowledged_for > kLongestLagToMove;
  return is_late ? "its disk is slow or full" : "";
}

}  // namespace

// In a site of two, a copy at the standby is the third voter. An unconfirmed site may have gone
// back as a whole, which an heir could no longer tell.
bool Primary::can_heir_do_without_standby() const {
  const auto third = site_->config().nodes.find(third_voter_);
  return third != site_->config().nodes.end() && third->second.site == site_->node().site &&
         site_->confirmation().has_word();
}

std::optional<Lsn> Primary::heir_has() const {
  const bool could_inherit = can_heir_do_without_standby() && local_feed_ &&
                             !rests_on_local_copy() && local_feed_->why_not_current().empty() &&
                             bar_().empty();
  if (!could_inherit || !rule_holds("tails-rest-on-the-local-copy")) return std::nullopt;
  return local_feed_->delivered();
}

mirror::proto::HeirTerms Primary::heir_terms() const {
  if (heir_.empty()) return {};
  mirror::proto::HeirTerms heir_terms = layout_sums_;
  heir_terms.set_heir(heir_);
  heir_terms.set_third(third_voter_);
  heir_terms.set_bar(bar_());
  heir_terms.set_bar_is_inherited(heir_terms.bar() == takeover::kBarOfASwitchover);
  // Until the rejoin has ended, not even a site of two has a standby to wait for.
  heir_terms.set_needs_no_standby(site_->interim().feeds_second_copies()
                                      ? site_->confirmation().has_word()
                                      : can_heir_do_without_standby());
  return heir_terms;
}

bool Primary::may_have_an_heir() {
  if (std::exchange(is_first_owner_, false)) return false;
  // A blank disk is cleared only if nobody, the standby included, has heard of a write.
  const bool is_added = store_.head() == Lsn{} && !start_check_->has_started_unheard();
  const bool may_be_emptied = start_check_->may_have_begun_elsewhere() &&
                              site_->keeper().edition().version().serial() > 1 &&
                              rule_holds("an-emptied-disk-needs-a-vote");
  if (!guard_ && (start_check_->is_new() || is_added) && !may_be_emptied) return false;
  return !heir_.empty();
}

std::string Primary::obstacle_to_handover() const {
  if (heir_.empty()) return "it has no local copy";
  if (std::string bar = bar_(); !bar.empty()) return bar;
  if (!guard_->etcd_problem().empty()) return "etcd failed: " + guard_->etcd_problem();
  const bool awaits_rejoin = site_->interim().awaits_rejoin();
  if (!sender_ || !(local_feed_ || awaits_rejoin)) return "its volumes are changing";
  const std::string why =
      local_feed_ ? local_feed_->why_not_current() : why_not_current(*sender_, store_.head());
  if (!why.empty()) return "its local copy is not current: " + why;
  if (local_feed_ ? local_feed_->is_unwell() : sender_->status().is_standby_sick) {
    return heir_ + " is starved, or its disk is slow or full";
  }
  if (heir_terms().needs_no_standby()) return "";
  if (site_->interim().feeds_second_copies()) return "its site has not been confirmed";
  const ship::SenderStatus standby = sender_->status();
  if (!standby.is_connected) return "it does not reach the standby";
  if (standby.newest) return "the standby's whole image waits for a shard that is left behind";
  if (standby.is_outsider) return "the standby's commits leave it out";
  if (standby.lag && *standby.lag <= kLongestLagToMove) return "";
  return fmt::format("the standby is more than {} s behind", kLongestLagToMove / 1s);
}

void Primary::hand_over(Callback<> on_sealed) {
  is_handing_over_ = true;
  seal(mirror::ShardKey::MOVE,
       {fmt::format("shard {} is being handed over", terms_.shard), ESHUTDOWN},
       lifetime_.guard([this, on_sealed = std::move(on_sealed)]() mutable {
         set_present(false);
         on_sealed();
       }));
}

void Primary::describe_handover(admin::proto::ShardStatus& status) const {
  if (guard_ && !guard_->claim_problem().empty()) {
    status::set_problem(status, {status::Code::kNeedsConfirm, guard_->claim_problem()});
  }
  // Until the leader has named the heir, only this node knows that the seal is for a move.
  if (is_handing_over_) {
    status.mutable_local_copy()->set_node(heir_);
    status.mutable_local_copy()->set_is_handing_over(true);
  }
  // The leader speaks for one that it stands in for.
  if (heir_.empty() || !is_present()) return;
  if (is_paused_) site_->interim().describe_local_copy(terms_.shard, "nothing feeds it", status);
  if (!frontend_) return;
  describe_move(*status.mutable_local_copy());
  status.mutable_local_copy()->set_obstacle(obstacle_to_handover());
  std::string why = takeover::why_handovers_rest(wire::last_move(terms_.epoch, terms_.shard), heir_,
                                                 env_.clock.wall());
  if (why.empty()) why = guard_->obstacle_after_a_loss();
  if (site_->interim().awaits_rejoin() && sender_) {
    if (why.empty() && !can_heir_do_without_standby()) why = "its third voter has not rejoined";
    const ship::SenderStatus copy = sender_->status();
    status.mutable_local_copy()->set_is_catching_up(copy.is_connected && copy.is_by_reference);
  }
  status.mutable_local_copy()->set_obstacle_after_a_loss(why);
}

}  // namespace tidemark::source
