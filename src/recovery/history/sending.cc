#include "history/sending.h"

#include "undo/protocol.h"

namespace tidemark::history {
namespace {

constexpr Nanos kReportInterval = 250ms;

ship::TransferSender::Order order_of(const std::string& shard, const proto::Send& order) {
  ship::VolumeSizes volumes;
  for (const auto& [id, size] : order.sizes()) volumes[VolumeId{id}] = size;
  return {shard, order.node(), order.ticket(), std::move(volumes), order.skips_marks()};
}

// In as many jobs as it takes.
void find_data(const std::shared_ptr<Snapshot>& snapshot, const Extent& rest, std::size_t most,
               std::vector<Extent> runs, Callback<Result<std::vector<Extent>>> done) {
  auto work = [rest, more = most - runs.size()](undo::View& view, store::Image& image) {
    return view.data_runs(image, rest, more);
  };
  auto go_on = [rest, most, weak = std::weak_ptr(snapshot), runs = std::move(runs),
                done = std::move(done)](const Result<undo::View::DataRuns>& found) mutable {
    if (!found) return done(std::unexpected(found.error()));
    runs.insert(runs.end(), found->runs.begin(), found->runs.end());
    if (runs.size() == most || found->end == rest.end()) return done(std::move(runs));
    find_data(weak.lock(), {rest.volume, found->end, rest.end() - found->end}, most,
              std::move(runs), std::move(done));
  };
  snapshot->run(undo::kTurnBytes / 4, work, std::move(go_on));
}

}  // namespace

ship::Original original_of(const std::shared_ptr<Snapshot>& snapshot, store::OnBad on_bad,
                           const std::shared_ptr<PartnerView>& partner) {
  ship::Original original;
  original.read = original.read_mended = [=](const Extent& extent, Callback<Result<Bytes>> done) {
    auto on_read = [extent, own = std::weak_ptr(snapshot), other = std::weak_ptr(partner),
                    done = std::move(done)](Result<Bytes> content) mutable {
      const bool is_lost = !content && content.error().code == store::kBadBlock;
      if (!is_lost || own.expired() || other.expired()) return done(std::move(content));
      other.lock()->read_with(*own.lock(), extent, std::move(done));
    };
    snapshot->read(extent, on_bad, std::move(on_read));
  };
  original.data_runs = [=](const Extent& extent, std::size_t max_runs,
                           Callback<Result<std::vector<Extent>>> done) {
    find_data(snapshot, extent, max_runs, {}, std::move(done));
  };
  original.digests = [=](compare::Pages pages, Callback<Result<compare::Pages>> done) {
    auto work = [pages = std::move(pages)](undo::View& view,
                                           store::Image& image) mutable -> Result<compare::Pages> {
      TRY(view.fill_digests(image, pages));
      return std::move(pages);
    };
    snapshot->run(0, std::move(work), std::move(done));
  };
  return original;
}

Sending::Sending(env::Env env, const std::string& shard, const std::shared_ptr<Snapshot>& snapshot,
                 const proto::Send& order, store::OnBad on_bad,
                 const std::shared_ptr<PartnerView>& partner)
    : timer_(env.loop.timer([this] { answer(); })),
      sender_(env, original_of(snapshot, on_bad, partner), order_of(shard, order),
              [this](Status outcome) {
                outcome_ = std::move(outcome);
                timer_->set(0ns);
              }) {}

void Sending::ask(const proto::Send& order, Callback<Result<proto::Sent>> done) {
  sender_.set_rate(order.rate());
  asker_ = std::move(done);
  timer_->set(outcome_ ? 0ns : kReportInterval);
}

void Sending::answer() {
  if (!asker_) return;
  auto done = std::exchange(asker_, {});
  proto::Sent sent;
  if (outcome_ && !*outcome_) {
    if (outcome_->error().code != store::kBadBlock) {
      return done(std::unexpected(outcome_->error()));
    }
    sent.set_unreadable(outcome_->error().message);
  }
  sent.set_is_done(outcome_ && *outcome_);
  sent.set_passed_bytes(sender_.passed_bytes());
  sent.set_moved_bytes(sender_.moved_bytes());
  done(std::move(sent));
}

}  // namespace tidemark::history
