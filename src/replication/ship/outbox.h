// All that a source shard holds for its standby, connected or not. It sets the applier's limit.
//
// While the standby keeps up, only committed records are applied. Once the journal is half full, or
// the sender is many cuts behind, the oldest are applied anyway. They go to the spool first if it
// has room, and the chain lists them in any case. So the chain covers what comes before limit() and
// the journal what follows; there is no mode to switch, and writes never wait for the link, or for
// disk space that the backlog holds.
#pragma once

#include <memory>
#include <optional>

#include "backlog/folder.h"
#include "backlog/jobs.h"
#include "backlog/spool.h"
#include "cut/gate.h"
#include "ship/cut_list.h"
#include "store/store.h"

namespace tidemark::ship {

class Outbox {
 public:
  // `epoch_begin` is where this store became a source: all before it is applied, untracked.
  static backlog::Wanted wants(const store::Store& store, backlog::Options options,
                               Lsn epoch_begin);
  Outbox(env::Env env, store::Store& store, cut::Gate& gate, const backlog::Folder& folder);

  const env::Clock& clock() const { return env_.clock; }
  store::Store& store() const { return store_; }
  cut::Gate& gate() const { return gate_; }
  CutList& cuts() { return cuts_; }
  backlog::Spool& spool() { return *spool_; }
  const backlog::Spool& spool() const { return *spool_; }
  Lsn limit() const { return limit_; }
  const backlog::Summary& summary() const { return summary_; }  // As of the last job.
  std::optional<Error> failure() const { return chain_->failure(); }
  // Records before this are durable, and no cut can still appear among them.
  Lsn settled() const;
  // About how much is left for a reader that has all up to `exact`.
  std::uint64_t bytes_after(Lsn exact, bool owes_marked) const;

  // Takes what a seal's tails hold, to be shipped first. Call it before the shard joins the cuts.
  void inherit(std::unique_ptr<backlog::Legacy> legacy, const CutList& cuts);
  void set_space(std::uint64_t save_bytes, std::uint64_t spool_bytes);
  // Call when the store has made progress. `sent` is how far a connected sender has read.
  void make_room(std::optional<Lsn> sent);
  void on_delivered(const backlog::Delivery& delivery);
  // `is_whole`: no earlier cut may be promoted, so the chain need not list what comes before.
  void on_committed(Lsn lsn, bool is_whole = true);
  // While so, commits are a second copy's. The chain must go on listing all for the other site.
  void set_keeps_changes(bool keeps) { keeps_changes_ = keeps; }
  // Another reader stands there. What follows leaves the journal only to make room.
  void spare_from(std::optional<Lsn> lsn) { spared_ = lsn; }
  void apply_up_to(Lsn lsn);  // That of a complete cut, though it is not committed.

  // Acts on the standby's news now, and gives the limit() at which the next job will run.
  Lsn flush_limit() {
    pass_on_news();
    return limit_;
  }
  // After a restart the volumes may hold any part of the journal, so no cycle may close before
  // its end. This moves limit() to where one may.
  void leave_fuzzy_range();

  // The volumes will not be at limit() within moments.
  bool are_volumes_behind() const;
  // Where the image must be for a read of the chain by one who has all up to `exact`, and some up
  // to `newest`. That is limit(), unless they are behind. A closed cycle may then be read anywhere.
  std::optional<Lsn> where_to_read(Lsn exact, Lsn newest) const;
  // Only a cut after its head can show the standby to have committed what a comparison marked.
  bool needs_a_record() const { return summary_.keeps_marks_until >= store_.head(); }

  // Runs work(chain, image) on the applier's worker, and passes its result to `done` on the loop.
  // The chain has all the standby's news, and the image is exactly at `lsn`: limit(), or what
  // where_to_read() has just given. With none it runs after the applier's present step, and the
  // image may be anywhere before limit(). No call overtakes an earlier one.
  template <typename Work, typename Done>
  void with_chain(std::optional<Lsn> lsn, Work work, Done done) {
    auto result = std::make_shared<std::invoke_result_t<Work&, backlog::Chain&, store::Image&>>();
    run_in_turn(
        lsn,
        [result, work = std::move(work)](backlog::Chain& chain, store::Image& image) mutable {
          *result = work(chain, image);
        },
        [result, done = std::move(done)]() mutable { done(std::move(*result)); });
  }

 private:
  using ChainWork = Callback<backlog::Chain&, store::Image&>;

  void run_in_turn(std::optional<Lsn> at, ChainWork work, Callback<> done);
  void run_job(std::optional<Lsn> at, ChainWork work, Callback<> done);
  void pass_on_news();
  void pass_on_news_soon();
  void recover_spool();
  Lsn reached() const;
  void take_out_if_behind();
  void take_out_if_half_full();
  void take_out(Lsn to);
  bool should_spool(Lsn to) const;
  void append_to_spool(Lsn to);
  void apply_spooled();
  void drop_spool_if_folding_pays(Lsn listed);
  void drop_spool();
  void watch_space();
  void give_space_back();
  void apply_by_reference(Lsn to, std::optional<Lsn> sent);
  void close_at(Lsn lsn, std::uint64_t cut_number);

  env::Env env_;
  store::Store& store_;
  cut::Gate& gate_;
  std::shared_ptr<backlog::Chain> chain_;
  backlog::Jobs jobs_;
  std::unique_ptr<backlog::Spool> spool_;
  backlog::Summary summary_;
  std::shared_ptr<std::uint64_t> jobs_run_ = std::make_shared<std::uint64_t>();  // The worker's.
  std::uint64_t summarized_after_ = 0;  // So many of those.
  std::size_t waiting_calls_ = 0;       // Of with_chain(), for an lsn.
  CutList cuts_;
  Lsn limit_;
  Lsn fuzzy_until_;
  std::optional<Lsn> last_closed_;
  std::optional<Lsn> sent_;
  std::optional<Lsn> spared_;
  Lsn last_delivered_{};
  // News from the standby, gathered so that the applier works in large steps.
  std::optional<backlog::Delivery> delivered_;
  std::optional<Lsn> committed_;
  std::optional<Lsn> committed_whole_;
  Lsn newest_committed_{};
  Lsn newest_whole_{};
  bool keeps_changes_ = false;
  Lsn wanted_limit_{};
  std::unique_ptr<env::Timer> news_timer_;
  bool is_watching_space_ = false;
  std::unique_ptr<env::Timer> space_timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::ship
