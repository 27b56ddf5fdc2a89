#include "source/start_check.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/rules.h"
#include "status/problem_code.h"
#include "takeover/tail_legacy.h"

namespace tidemark::source {
namespace {

using notes::Awaited;
using notes::Verdict;

constexpr Nanos kTick = 50ms;
constexpr Nanos kQuietWait = 1s;  // For the standby. It is no problem until then.

bool has_any_answer(const notes::NoteClient& witnesses) {
  return std::ranges::any_of(witnesses.statements(),
                             [](const auto& one) { return one.word >= notes::Word::kNothing; });
}

}  // namespace

StartCheck::StartCheck(env::Env env, store::Store& store, Options options, Site site, Events events)
    : env_(env),
      store_(store),
      options_(std::move(options)),
      site_(std::move(site)),
      events_(std::move(events)),
      began_at_(env.clock.steady()),
      etcd_(env, store, options_.terms.shard, options_.terms.epoch.number(), options_.writer,
            [this] { step(); }),
      peers_(ask(site_.peers, [this](const auto& receipt) { receipts_.take_from_peer(receipt); })),
      copies_(ask(options_.past == Past::kJustPromoted ? std::vector<std::string>{} : site_.copies,
                  {})),
      receipts_(env, peers_, etcd_,
                {[this] { return note_of(events_.reached()); },
                 [this](OnReceipt on_receipt) {
                   // NOLINTNEXTLINE(modernize-make-unique): a client cannot be moved.
                   return std::unique_ptr<notes::NoteClient>(
                       new notes::NoteClient(ask(site_.copies, std::move(on_receipt))));
                 },
                 options_.operators_word_at, [this] { events_.on_receipt(); }}),
      gap_timer_(env.loop.timer([this] { tell(gap_); })),
      timer_(env.loop.timer([this] { step(); })) {
  if (!options_.host_note_path.empty()) {
    host_note_.emplace(env, store, options_.host_note_path, options_.terms.epoch,
                       options_.terms.shard);
  }
  set_site(site_);
  timer_->set(kTick);
}

notes::NoteClient StartCheck::ask(const std::vector<std::string>& nodes, OnReceipt on_receipt) {
  const bool will_tell = on_receipt != nullptr;
  const std::uint64_t epoch = options_.terms.epoch.number();
  auto weigh = [this, epoch](const auto& note) { return notes::weigh(note, store_, epoch); };
  return {env_,
          {options_.terms.shard, epoch, weigh, will_tell,
           wire::last_move(options_.terms.epoch, options_.terms.shard), true},
          nodes,
          {[this] { step(); }, [this](const wire::Epoch& later) { give_way(later); },
           std::move(on_receipt)}};
}

void StartCheck::give_way(const wire::Epoch& later) {
  stage_ = Stage::kEnded;
  events_.on_higher_epoch(later);
}

void StartCheck::give_way_to(const wire::Owner& owner) {
  give_way(wire::with_move(options_.terms.epoch, options_.terms.shard, owner));
}

// Such a disk lacks the heir's writes, and is not to blame for that.
void StartCheck::unless_handed_over(Callback<> blame) {
  // With no lease it answers nothing meanwhile. With one, it is the owner still.
  if (!site_.may_move || events_.has_lease()) return blame();
  const ship::Terms& terms = options_.terms;
  key_.emplace(env_.etcd, mirror::key_of(terms.shard), mirror::kVersion);
  key_->read([this, &terms, blame = std::move(blame)](const Status&) mutable {
    const wire::Owner& owner = mirror::owner_in(key_->value(), terms.epoch.number());
    const bool has_heir = wire::is_later(owner, wire::last_move(terms.epoch, terms.shard)) &&
                          key_->value().state() != mirror::ShardKey::HANDING_OVER;
    has_heir ? give_way_to(owner) : blame();
  });
}

void StartCheck::set_site(Site site) {
  site_ = std::move(site);
  peers_.aim_at(site_.peers);
  receipts_.set_site({!site_.peers.empty(), site_.has_other_machines, site_.copies});
  etcd_.set_interval(site_.note_interval);
}

notes::Ruling StartCheck::ruling() const {
  notes::Statements copies = copies_.statements();
  if (lacks_what_it_owes()) copies.push_back({"the standby", notes::Word::kLacks});
  const wire::Owner& owner = wire::last_move(options_.terms.epoch, options_.terms.shard);
  const bool has_just_inherited = options_.has_run_all_along && owner.number() != 0 &&
                                  store_.head() == Lsn{owner.began().lsn()};
  return notes::judge(
      {options_.past, options_.has_run_all_along, options_.is_newcomer(), took_operators_word_,
       is_home_, options_.awaits_rejoin() && options_.has_operators_word(), has_just_inherited},
      {etcd_.word(), peers_.statements(), std::move(copies), accuser_,
       env_.clock.steady() - began_at_, options_.is_site_confirmed()});
}

bool StartCheck::lacks_what_it_owes() const {
  return is_home_ &&
         notes::weigh(options_.owed, store_, options_.terms.epoch.number()) == notes::Word::kLacks;
}

// A stand-in may have shipped the end of the disk's last run from its neighbours' tails. If etcd
// has forgotten that, only the peers can lead to them.
std::optional<mirror::proto::Note> StartCheck::shortfall() const {
  const notes::Statements peers = peers_.statements();
  auto is_silent = [](const auto& peer) { return peer.word < notes::Word::kNothing; };
  if (stage_ != Stage::kHome || accuser_ || std::ranges::none_of(peers, is_silent)) return {};
  auto note = lacks_what_it_owes() ? options_.owed : copies_.furthest_lacked();
  // Only a stand-in's positions have no hash.
  const bool is_of_a_tail =
      note && note->position().hash() == 0 &&
      note->position().incarnation() == store_.position(store_.head()).incarnation;
  return is_of_a_tail ? note : std::nullopt;
}

// Once it is past the hearing, only a loss can change its course.
void StartCheck::step() {
  if (stage_ == Stage::kEnded) return receipts_.step();
  if (!accuser_ && receipts_.does_the_standby_object()) accuser_ = "the standby";
  if (stage_ != Stage::kServing) timer_->set(kTick);
  if (stage_ == Stage::kHearing && ruling().awaited == Awaited::kAnyoneWhoKnowsIt && !worker_) {
    take_operators_word();
  }
  const notes::Ruling now = ruling();
  if (now.verdict == Verdict::kLost) {
    const auto owed = now.lacks_what_standby_has ? shortfall() : std::nullopt;
    stage_ = Stage::kEnded;
    receipts_.end();
    return unless_handed_over([this, owed, who = now.who_knows] {
      owed ? events_.on_short(*owed) : events_.on_lost(who);
    });
  }
  if (stage_ == Stage::kHearing && now.verdict == Verdict::kServe && does_its_host_agree())
    come_home(now.is_new);
  if (stage_ == Stage::kNew) introduce_itself();
  if (!etcd_.knows_this_run()) return receipts_.step();
  if (!noted_at_) {
    noted_at_ = env_.clock.steady();
    tell(0ns);
    events_.on_noted();
  }
  receipts_.step();
  // The word may have lapsed since the hearing.
  const bool has_word = took_operators_word_ || options_.is_site_confirmed();
  if (stage_ == Stage::kNoting && has_word && are_peers_told() && !worker_) serve();
}

// So they can void a seal that a backup of etcd shows, whatever the operator vouches for.
bool StartCheck::are_peers_told() const {
  if (!rule_holds("peers-save-a-run-before-it-answers")) return true;
  const Nanos waited = env_.clock.steady() - *noted_at_;
  return peers_.has_all_receipts() || waited >= notes::kPatienceWithPeers;
}

// It counts once: a copy of the disk must not carry it.
void StartCheck::take_operators_word() {
  auto take = [&disk = env_.disk, folder = options_.folder] {
    const auto names = disk.list(folder);
    return names && std::ranges::count(*names, kOperatorsWord) > 0 &&
           disk.remove(folder + "/" + kOperatorsWord) && disk.sync_folder(folder);
  };
  if (looks_for_word_++ == 0) worker_ = env_.loop.worker("word", env::Priority::kBackground);
  worker_->compute(take, [this](bool has_taken) {
    if (--looks_for_word_ == 0) worker_.reset();
    took_operators_word_ |= has_taken && stage_ == Stage::kHearing;
    if (has_taken || stage_ == Stage::kNoting) step();
  });
}

// The disk is not given up as lost, since nothing else may have as much as it has.
bool StartCheck::does_its_host_agree() {
  if (!host_note_) return true;
  if (host_note_->objects() && !took_operators_word_ && !worker_) take_operators_word();
  return host_note_->is_read() && (!host_note_->objects() || took_operators_word_);
}

void StartCheck::come_home(bool is_new) {
  stage_ = Stage::kHome;
  is_new_ = is_new && rule_holds("a-new-disk-tells-the-standby");
  take_operators_word();
  // A later answer could name what a stand-in ships after the tail recovery has read the key.
  if (!is_new_) copies_.hang_up();
  if (options_.past == Past::kJustPromoted) {
    on_home();
    return serve();
  }
  tail_recovery_ = std::make_unique<takeover::TailRecovery>(
      env_, store_, options_.folder, options_.terms, site_.nodes,
      takeover::TailRecovery::Events{[this] { return peers_.fenced_tails(); },
                                     [this] { return may_unseal(); },
                                     std::ref(events_.on_proposed_heir), [this] { on_home(); },
                                     std::bind_front(&StartCheck::give_way_to, this),
                                     [this](const std::string& who) { accuse(who); },
                                     [this](const std::string& why) { events_.on_stranded(why); }});
}

bool StartCheck::may_unseal() {
  is_home_ = true;
  copies_.weigh_again();
  step();
  return stage_ == Stage::kHome;
}

void StartCheck::on_home() {
  if (stage_ != Stage::kHome) return;
  stage_ = Stage::kNew;
  events_.on_home();
  is_new_ ? introduce_itself() : begin_noting();
}

// This comes before etcd's note, since a disk that etcd knows need not hear from the standby.
void StartCheck::introduce_itself() {
  if (!beginning_ && store_.has_room(0, 1)) beginning_ = store_.append_note({});
  if (!beginning_ || store_.durable() < *beginning_) return;
  const Nanos now = env_.clock.steady();
  if (!introduced_at_) {
    introduced_at_ = now;
    mirror::proto::Note note = note_of(*beginning_);
    note.set_is_beginning(true);
    copies_.tell(std::move(note));
  }
  const bool has_waited = now - *introduced_at_ >= notes::kPatienceWithPeers;
  if (!copies_.has_a_receipt() || !(copies_.has_all_receipts() || has_waited)) return;
  copies_.hang_up();
  begin_noting();
}

void StartCheck::begin_noting() {
  stage_ = Stage::kNoting;
  etcd_.begin(events_.reached);
}

void StartCheck::serve() {
  stage_ = Stage::kServing;
  events_.on_cleared();
}

void StartCheck::accuse(const std::string& who) {
  accuser_ = who;
  step();
}

void StartCheck::on_store_progress() {
  if (tail_recovery_) tail_recovery_->on_store_progress();
  if (stage_ == Stage::kNew) introduce_itself();
}

void StartCheck::tell(Nanos gap) {
  if (std::exchange(gap_, gap) > gap) gap_timer_->cancel();
  const Lsn reached = events_.reached();
  if (host_note_) host_note_->tell(reached);
  if (told_ != reached && !gap_timer_->is_set()) {
    told_ = reached;
    if (gap > 0ns) gap_timer_->set(gap);
    receipts_.tell();
  }
  if (gap == 0ns) receipts_.await(reached);
}

mirror::proto::Note StartCheck::note_of(Lsn lsn) const {
  mirror::proto::Note note;
  note.set_epoch(options_.terms.epoch.number());
  *note.mutable_position() = ship::to_wire(store_.position(lsn));
  return note;
}

std::unique_ptr<takeover::TailLegacy> StartCheck::take_legacy() {
  return tail_recovery_ ? tail_recovery_->take_legacy() : nullptr;
}

std::optional<env::Entry> StartCheck::standing_seal() const {
  return tail_recovery_ ? tail_recovery_->standing_seal() : std::nullopt;
}

bool StartCheck::has_started_unheard() const {
  return options_.past != Past::kJustPromoted && !options_.has_run_all_along &&
         !has_any_answer(copies_);
}

bool StartCheck::may_have_begun_elsewhere() const {
  auto is_silent = [](const auto& peer) { return peer.word < notes::Word::kNothing; };
  return is_new_ && std::ranges::any_of(peers_.statements(), is_silent);
}

status::Problem StartCheck::problem() const {
  using enum status::Code;
  if (stage_ == Stage::kHearing && host_note_ && host_note_->objects() && !took_operators_word_) {
    return {kDiskUnconfirmed,
            fmt::format("its disk is old: {} knows of writes that it lacks. Put the right disk "
                        "back. To serve this one without them, make the file {}/{} on its node",
                        host_note_->path(), options_.folder, kOperatorsWord)};
  }
  const std::string& etcd_problem =
      stage_ == Stage::kHome && tail_recovery_ ? tail_recovery_->etcd_problem() : etcd_.problem();
  if (!etcd_problem.empty()) {
    return {kEtcdDown, "waits for etcd to confirm that its disk is current: " + etcd_problem};
  }
  if (stage_ == Stage::kNew && env_.clock.steady() - began_at_ >= kQuietWait) {
    return {kShardStarting, fmt::format("waits for the standby ({}) to save that it has begun",
                                        fmt::join(site_.copies, ", "))};
  }
  if (stage_ != Stage::kHearing && stage_ != Stage::kNoting) {
    return {kDiskUnconfirmed, tail_recovery_ ? tail_recovery_->problem() : ""};
  }
  const bool has_word = took_operators_word_ || options_.is_site_confirmed();
  const Awaited awaited = stage_ == Stage::kHearing ? ruling().awaited
                          : has_word                ? Awaited::kNobody
                                                    : Awaited::kConfirmation;
  if (awaited == Awaited::kConfirmation && env_.clock.steady() - began_at_ >= kQuietWait) {
    return {
        kNeedsConfirm,
        fmt::format(
            "waits for site {1} to confirm that it has not been promoted, as no node of {0} has "
            "run all along. If you know that it has not, run `tidemark confirm --site {0}`",
            site_.name, site_.other_name)};
  }
  if (awaited == Awaited::kStandby && env_.clock.steady() - began_at_ >= kQuietWait) {
    return {kShardStarting,
            fmt::format(
                "waits for the standby ({}), for up to {} s, to confirm that its disk is current",
                fmt::join(site_.copies, ", "), notes::kPatienceWithStandby / 1s)};
  }
  if (awaited != Awaited::kAnyoneWhoKnowsIt) return {};
  if (notes::knows_of_a_cut(copies_.statements())) {
    return {
        kDiskUnconfirmed,
        fmt::format(
            "is not new, as the standby has committed a cut of it, but nobody who answers has its "
            "data "
            "or knows this disk. Put its own disk back, here or on {}. To serve this one as it is, "
            "even "
            "blank, make the file {}/{} on its node",
            fmt::join(site_.copies, " or "), options_.folder, kOperatorsWord)};
  }
  return {
      kDiskUnconfirmed,
      fmt::format(
          "waits for the standby ({}) to confirm that its disk is new or current, as etcd does not "
          "know it. If you are sure that it is, and that site {} has not been promoted, make the "
          "file "
          "{}/{} on its node",
          fmt::join(site_.copies, ", "), site_.other_name, options_.folder, kOperatorsWord)};
}

}  // namespace tidemark::source
