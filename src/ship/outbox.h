// All that a source shard holds for its target, connected or not. It sets the applier's limit.
//
// While the target keeps up, only committed records are applied. Once the journal is half full, or
// the sender is many cuts behind, the oldest are applied anyway. The chain takes them by reference,
// and a range written twice between two anchors crosses once. So the chain covers what comes before
// limit() and the journal what follows; there is no mode to switch, and writes never wait for the
// link.
#pragma once

#include <memory>
#include <optional>

#include "backlog/chain.h"
#include "cut/gate.h"
#include "ship/cut_list.h"
#include "store/store.h"

namespace tidemark::ship {

class Outbox {
 public:
  // `epoch_begin` is where this store became a source: all before it is applied, untracked.
  static Result<std::unique_ptr<Outbox>> open(env::Env env, store::Store& store, cut::Gate& gate,
                                              backlog::Options options, Lsn epoch_begin);
  Outbox(env::Env env, store::Store& store, cut::Gate& gate, std::shared_ptr<backlog::Chain> chain,
         Lsn limit);

  store::Store& store() const { return store_; }
  cut::Gate& gate() const { return gate_; }
  CutList& cuts() { return cuts_; }
  Lsn limit() const { return limit_; }
  const backlog::Summary& summary() const { return summary_; }  // As of the last job.
  std::optional<Error> failure() const { return chain_->failure(); }
  // Records before this are durable, and no cut can still appear among them.
  Lsn settled() const;
  // About how much is left for a reader that has all up to `exact`.
  std::uint64_t bytes_after(Lsn exact, bool owes_marked) const;

  // Call when the journal has grown. `sent` is how far a connected sender has read.
  void make_room(std::optional<Lsn> sent);
  void on_delivered(const backlog::Delivery& delivery);
  void on_committed(Lsn lsn);

  // Acts on the target's news now, and gives the limit() at which the next job will run.
  Lsn flush_limit() {
    pass_on_news();
    return limit_;
  }
  // After a restart the volumes may hold any part of the journal, so no cycle may close before
  // its end. This moves limit() to where one may.
  void leave_fuzzy_range();

  // Runs work(chain, image) on the applier's worker, with the image exactly at limit(), and passes
  // its result to `done` on the loop.
  template <typename Work, typename Done>
  void with_chain(Work work, Done done) {
    auto result = std::make_shared<std::invoke_result_t<Work&, backlog::Chain&, store::Image&>>();
    pass_on_news();
    run_job(
        limit_,
        [result, work = std::move(work)](backlog::Chain& chain, store::Image& image) mutable {
          *result = work(chain, image);
        },
        [result, done = std::move(done)]() mutable { done(std::move(*result)); });
  }

 private:
  void run_job(Lsn at, Callback<backlog::Chain&, store::Image&> work, Callback<> done);
  void pass_on_news();
  void pass_on_news_soon();
  void fold_if_behind(std::optional<Lsn> sent);
  void apply_by_reference(Lsn to, std::optional<Lsn> sent);
  void close_at(Lsn lsn, std::uint64_t cut_number);

  store::Store& store_;
  cut::Gate& gate_;
  std::shared_ptr<backlog::Chain> chain_;
  backlog::Summary summary_;
  CutList cuts_;
  Lsn limit_;
  Lsn fuzzy_until_;
  std::optional<Lsn> last_closed_;
  // News from the target, gathered so that the applier works in large steps.
  std::optional<backlog::Delivery> delivered_;
  std::optional<Lsn> committed_;
  Lsn newest_committed_{};
  std::unique_ptr<env::Timer> news_timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::ship
