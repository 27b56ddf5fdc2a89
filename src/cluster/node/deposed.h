// The role of a copy whose site was the source of an earlier epoch. It is fenced, and keeps its
// writes for salvage. A disk that is not the last that served exports nothing, and its salvage says
// so. Once the site is told to rejoin, it makes the disk a standby's.
#pragma once

#include <list>

#include "node/role.h"
#include "notes/etcd_note.h"
#include "notes/note_client.h"
#include "rejoin/copy_salvage.h"
#include "rejoin/salvage.h"
#include "source/frontend.h"

namespace tidemark::node {

class HeirSearch;

class Deposed : public Role {
 public:
  explicit Deposed(Copy& copy);
  ~Deposed() override;

  Status follow() override;
  bool is_settled() const override {
    return is_fenced() && (!remains_ || remains_->is_ready() || is_held_back());
  }
  void on_store_progress() override;
  void leave(const Error&) override;
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name, bool takes_stale) override;
  void describe(const wire::SiteRecord& known, admin::proto::ShardStatus& status) const override;

  bool has_salvage() const { return salvage_ != nullptr; }
  bool has_last_writes() const;  // Of the epoch before.

 private:
  bool is_fenced() const { return copy_.site() == wire::Role::kDeposed; }
  bool is_judged() const;
  bool is_lost_disk() const;
  bool may_have_an_heir() const;
  bool may_lack_writes() const { return is_lost_disk() || may_have_an_heir(); }
  std::string why_it_may_lack_writes() const;
  bool is_held_back() const;
  void note_if_superseded();
  Status open_remains();
  void ask_etcd();
  void ask_witnesses();
  void on_testimony();
  void judge_lost();
  bool has_asked_all() const { return has_asked_etcd_ && !patience_->is_set(); }
  bool awaits_last_try();
  void release_adopted_files();
  void offer_salvage();
  void offer_other_copy();
  void become_standby();

  std::unique_ptr<rejoin::Remains> remains_;
  std::unique_ptr<rejoin::Salvage> salvage_;
  std::optional<rejoin::CopySalvage> copy_salvage_;  // In place of both, if it was not the owner.
  std::shared_ptr<source::Frontend> frontend_;       // For its last image, while it offers salvage.
  Lsn served_until_{};
  wire::Register<mirror::proto::StoredNote> note_ = notes::note_key(copy_.env, copy_.shard.name);
  std::unique_ptr<env::Timer> etcd_timer_ = copy_.env.loop.timer([this] { ask_etcd(); });
  std::list<notes::NoteClient> witnesses_;
  std::unique_ptr<HeirSearch> heir_search_;  // If the shard could be handed over.
  std::unique_ptr<env::Timer> patience_ = copy_.env.loop.timer([this] { copy_.settle_soon(); });
  std::optional<int> last_tries_;  // That are left, once it is told to rejoin.
  bool has_asked_etcd_ = false;
  bool has_doubted_ = false;
  bool is_known_to_etcd_ = false;
};

}  // namespace tidemark::node
