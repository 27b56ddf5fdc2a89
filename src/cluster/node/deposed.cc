#include "node/deposed.h"

#include <cerrno>

#include "base/rules.h"
#include "group/placement.h"
#include "node/heir_search.h"
#include "ship/half_rollback.h"
#include "source/exports.h"
#include "status/problem_code.h"

namespace tidemark::node {
namespace {

constexpr const char* kLostDisk =
    "its disk is old or empty, so it exports nothing. Put the right disk back to salvage its "
    "writes";

}  // namespace

Deposed::Deposed(Copy& copy) : Role(copy) {}
Deposed::~Deposed() = default;

// It may have been away since before the handover, and so take itself for the last owner.
void Deposed::note_if_superseded() {
  const wire::Epoch& served = state().record().epoch();
  const auto& last = copy_.record.epoch().parent_owners();
  if (served.number() == state().served_epoch() && served.number() + 1 == copy_.epoch() &&
      last.contains(copy_.shard.name) &&
      last.at(copy_.shard.name) > wire::owner_number(served, copy_.shard.name) &&
      rule_holds("salvage-from-the-last-owner")) {
    state().set_ceded_epoch(served.number());
  }
}

Status Deposed::follow() {
  note_if_superseded();
  if (is_fenced() && !wire::same(state().record(), copy_.record) && rule_holds("fence-durably")) {
    const Error why = copy_.why_not_serving();
    copy_.env.log.warn("{}: {}", copy_.shard.name, why.message);
    copy_.keep_unclaimed_writes(copy_.record.epoch());
    *state().mutable_record() = copy_.record;
    state().clear_image();
    copy_.change_role(why);
    return {};
  }
  if (state().served_epoch() == 0) {
    offer_other_copy();
    return {};
  }
  if (!remains_) return open_remains();
  release_adopted_files();
  if (remains_->is_ready()) is_fenced() ? offer_salvage() : become_standby();
  return {};
}

Status Deposed::open_remains() {
  rejoin::Remains::Options options{copy_.layout(), Lsn{state().epoch_begin()}};
  const auto backlog = copy_.take_store_with(rejoin::Remains::wants(
      copy_.env.loop, store(), options, copy_.disk.backlog_folder(state().served_epoch())));
  if (!backlog) return {};
  auto on_ready = [this](const Status& ready) {
    if (ready) return copy_.settle_soon();
    copy_.env.loop.post(lifetime_.guard([this, ready] { copy_.fail_with(ready.error()); }));
  };
  remains_ = rejoin::Remains::open(copy_.env.loop, store(), std::move(options), *backlog, on_ready);
  served_until_ = store().head();
  ask_etcd();
  // One that was frozen may have an heir of which neither it nor the promoted site has heard.
  if (copy_.served_in != state().served_epoch() || copy_.config.source_copies > 1) ask_witnesses();
  return {};
}

void Deposed::judge_lost() {
  state().set_lacks_served_writes(rule_holds("no-fork-from-an-old-disk"));
  state().set_lost_epoch(state().served_epoch());
  copy_.disk.save_state([] {});
}

// etcd may be as old as the disk, or empty. Its peers have notes of it, and the promoted site knows
// how far its image had come.
void Deposed::ask_witnesses() {
  using notes::Word;
  const std::uint64_t served = state().served_epoch();
  auto by_history = [this, served](const mirror::proto::Note& note) {
    return note.epoch() == served ? notes::weigh(note, store(), served) : Word::kNothing;
  };
  // That image may be older than any run that the disk remembers.
  auto by_length = [this, served](const mirror::proto::Note& note) {
    const bool is_short = note.epoch() == served && Lsn{note.position().lsn()} > served_until_;
    return is_short ? Word::kLacks : Word::kNothing;
  };
  auto ask = [this](notes::NoteClient::Question question, const std::vector<std::string>& nodes) {
    witnesses_.emplace_back(copy_.env, std::move(question), nodes,
                            notes::NoteClient::Events{[this] { on_testimony(); }});
  };
  const config::Config& config = copy_.config;
  ask({copy_.shard.name, served, by_history},
      group::peers_of(config, copy_.shard, copy_.node.name));
  ask({copy_.shard.name, served + 1, by_length},
      config.copies_of(copy_.shard, config.other_site(copy_.node.site)));
  const bool has_switched_over =
      copy_.record.epoch().is_planned() && state().quiesced_epoch() == served;
  if (config.source_copies > 1 && !copy_.other_copy().empty() && !has_switched_over) {
    heir_search_ = std::make_unique<HeirSearch>(copy_, [this] { on_testimony(); });
  }
  patience_->set(notes::kPatienceWithPeers);
}

void Deposed::on_testimony() {
  if (heir_search_ && heir_search_->finding() == HeirSearch::Finding::kHeir &&
      state().ceded_epoch() != state().served_epoch() &&
      rule_holds("salvage-from-the-last-owner")) {
    state().set_ceded_epoch(state().served_epoch());
    judge_lost();
  }
  bool has_tried_all = !heir_search_ || heir_search_->has_tried_all();
  for (const notes::NoteClient& witnesses : witnesses_) {
    for (const notes::Statement& statement : witnesses.statements()) {
      has_tried_all &= statement.word >= notes::Word::kUnreachable;
      if (statement.word == notes::Word::kLacks && state().lost_epoch() != state().served_epoch()) {
        judge_lost();
      }
    }
  }
  if (has_tried_all && patience_->is_set()) patience_->set(0ns);
}

// An old disk that came back after the promotion has never been judged.
void Deposed::ask_etcd() {
  note_.read([this](const Status& read) {
    is_known_to_etcd_ = read && note_.value().epoch() == state().served_epoch();
    if (is_known_to_etcd_ && !store().has_in_history(ship::from_wire(note_.value().position()))) {
      if (note_.value().node() == copy_.other_copy() && rule_holds("salvage-from-the-last-owner")) {
        state().set_ceded_epoch(state().served_epoch());
      }
      judge_lost();
    }
    has_asked_etcd_ = true;
    if (!read) etcd_timer_->set(last_tries_ > 1 ? 0s : 1s);
    if (last_tries_ > 0) --*last_tries_;
    copy_.settle_soon();
  });
}

// The judgement is final once the disk is a standby's, and etcd may have come up just before the
// order. The try that is under way may be older than that.
bool Deposed::awaits_last_try() {
  if (!last_tries_) last_tries_ = 2;
  return !note_.is_known() && last_tries_ > 0;
}

bool Deposed::is_judged() const {
  return has_asked_all() || copy_.served_in == state().served_epoch();
}

// An empty disk takes the first epoch for its own before anyone has judged it.
bool Deposed::is_lost_disk() const {
  const bool may_be_new =
      served_until_ == Lsn{} && !is_known_to_etcd_ && copy_.served_in != state().served_epoch();
  return state().lost_epoch() == state().served_epoch() || may_be_new;
}

// This disk's note in etcd rules no heir out, since etcd may be a backup from before the handover.
bool Deposed::may_have_an_heir() const {
  return heir_search_ && heir_search_->finding() != HeirSearch::Finding::kNoHeir;
}

std::string Deposed::why_it_may_lack_writes() const {
  if (is_lost_disk() || !has_last_writes()) return kLostDisk;
  return fmt::format(
      "{} may have taken the shard over and have later writes, so it exports nothing. Start the "
      "site's other nodes, on empty disks if need be",
      copy_.other_copy());
}

// An old folder's journal must not replace later writes, which the right folder could salvage.
void Deposed::release_adopted_files() {
  const bool has_served_here = copy_.served_in == state().served_epoch();
  if (!is_judged() || (is_fenced() && (is_lost_disk() || !(has_served_here || note_.is_known())))) {
    return;
  }
  if (is_lost_disk() && !std::exchange(has_doubted_, true)) {
    store().doubt_adopted_files();
    copy_.disk.save_state([] {});
  }
  if (!has_served_here && !is_known_to_etcd_) store().release_adopted_files_warily();
  store().release_adopted_files();
}

bool Deposed::is_held_back() const { return is_judged() && store().holds_adopted_files(); }

void Deposed::offer_salvage() {
  if (salvage_ || !is_judged()) return;
  salvage_ = std::make_unique<rejoin::Salvage>(copy_.env, store(), *remains_, copy_.terms(),
                                               [this] { return may_lack_writes(); });
  frontend_ = std::make_shared<source::Frontend>(store(), nullptr, nullptr);
  copy_.events.on_phase();
}

void Deposed::offer_other_copy() {
  const bool sets_aside = state().has_unpromoted() && !state().unpromoted().has_end();
  if (copy_salvage_ || !is_fenced() || !sets_aside || !copy_.take_store()) return;
  copy_salvage_.emplace(copy_.env, store(), copy_.shard.name);
}

void Deposed::leave(const Error&) {
  copy_salvage_.reset();
  salvage_.reset();
  if (!frontend_) return;
  std::exchange(frontend_, nullptr)->close({"the site is rejoining, or its node is stopping", EIO});
}

// The mark must end the journal before the state says that the shard is a standby. The image stays
// there until a cut commits.
void Deposed::become_standby() {
  leave({});
  auto image = mark_end_of(state().served_epoch());
  if (!image || !has_asked_all() || awaits_last_try()) return;
  copy_.env.log.info("{}: rejoins as a standby of epoch {}", copy_.shard.name, copy_.epoch());
  *state().mutable_record() = copy_.record;
  copy_.disk.begin_refill();
  const std::uint64_t served = state().served_epoch();
  if (!has_last_writes() || state().lacks_served_writes() || may_lack_writes()) {
    *image->mutable_cut()->mutable_name() = wire::end_of_epoch(UINT64_MAX);
  }
  image->mutable_source_position()->set_lsn(UINT64_MAX);
  if (rule_holds("stage-a-rejoin")) *state().mutable_image() = *image;
  const bool has_lost_nothing =
      has_last_writes() && copy_.record.epoch().is_planned() && state().quiesced_epoch() == served;
  state().clear_fork();
  *state().mutable_fork()->mutable_layout() = copy_.layout();
  state().mutable_fork()->set_salvaged_epoch(has_lost_nothing ? 0 : served);
  state().mutable_fork()->set_begin(std::to_underlying(served_until_));
  state().set_diverged_epoch(served);
  state().clear_served_epoch();
  state().clear_lacks_served_writes();
  state().clear_lost();
  copy_.change_role({});
}

void Deposed::on_store_progress() {
  if (remains_ && !is_fenced()) copy_.settle_soon();
}

// A copy that slept through the deposed epoch has only an earlier one's writes.
bool Deposed::has_last_writes() const {
  return remains_ && state().served_epoch() + 1 == copy_.epoch() &&
         state().ceded_epoch() + 1 != copy_.epoch();
}

Result<std::shared_ptr<nbd::Export>> Deposed::open(const std::string& name, bool takes_stale) {
  if (!salvage_ || !takes_stale || !store().volume_size(volume_id(name))) {
    return std::unexpected(copy_.why_not_serving());
  }
  if (may_lack_writes() || !has_last_writes()) {
    return std::unexpected(Error{why_it_may_lack_writes(), EIO});
  }
  const ship::proto::Volume* volume = ship::find_volume(state().layout(), name);
  const auto all = source::read_only(frontend_->open(volume_id(name)), "the site is fenced");
  return volume != nullptr ? source::cut_to(all, ship::size_of(*volume)) : all;
}

void Deposed::describe(const wire::SiteRecord&, admin::proto::ShardStatus& status) const {
  using admin::proto::ShardStatus;
  if (!is_fenced()) return;
  // A rejoin takes the lists of a fenced shard's volumes for final.
  status.set_phase(remains_->is_ready() && has_asked_all() ? ShardStatus::FENCED
                                                           : ShardStatus::STARTING);
  if (is_held_back()) {
    status.set_phase(ShardStatus::STOPPED);
    status::set_problem(
        status,
        {status::Code::kEtcdDown,
         "its folder may be older than its adopted volumes, and only etcd can tell: start that"});
  }
  status.set_is_old_disk(has_asked_all() && may_lack_writes());
  if (status.is_old_disk()) {
    status::set_problem(status, {status::Code::kSalvageUnready, why_it_may_lack_writes()});
  }
  status.set_wrote_until_fenced(state().quiesced_epoch() != state().served_epoch());
  for (const ship::proto::Volume& volume : state().layout().volumes()) {
    if (ship::rollback_of(volume) == nullptr) continue;
    const std::string text = fmt::format(
        "{} is half rolled back, so its export and its salvage mix two moments", volume.name());
    (*status.mutable_half_rolled_back())[volume.name()] = text;
    status::add_problem(status, {status::Code::kRestoreUnfinished, text});
  }
  if (!has_asked_all() || state().lacks_served_writes() || may_lack_writes()) return;
  for (const ship::proto::Volume& volume : state().layout().volumes()) {
    if (!volume.is_withheld() && !ship::is_being_restored(volume)) {
      status.add_returnable_volumes(volume.name());
    } else {
      status.add_incomplete_volumes(volume.name());
    }
  }
}

}  // namespace tidemark::node
