#include "mirror/neighbours.h"

#include <algorithm>
#include <ranges>
#include <span>

#include "base/rules.h"
#include "mirror/feeder.h"
#include "mirror/run.h"

namespace tidemark::mirror {
namespace {

constexpr std::size_t kNeighbours = 2;
constexpr Nanos kShunAfterFailure = 1s;
constexpr Nanos kShunAfterRefusal = 5s;  // A starved node has no time for handshakes.

// The last candidate is the shard's own node. It keeps the tail while no neighbour does, so that
// the next can copy what has left the journal. No key names that tail, and no write waits for it.
const std::string& own_node(const Neighbours::Options& options) {
  return options.candidates.back();
}

std::span<const std::string> other_nodes(const Neighbours::Options& options) {
  return std::span(options.candidates).first(options.candidates.size() - 1);
}

auto to_others(const Links& links, const Neighbours::Options& options) {
  return links | std::views::filter(
                     [&](const auto& link) { return link->name().node() != own_node(options); });
}

}  // namespace

Neighbours::Neighbours(env::Env env, store::Store& store, cut::Budget& budget, Options options,
                       std::function<void()> on_change)
    : env_(env),
      store_(store),
      options_(std::move(options)),
      on_change_(std::move(on_change)),
      source_(store, options_.secret),
      feeder_(std::make_unique<Feeder>(env, source_, budget, on_change_)) {}

Neighbours::~Neighbours() = default;

std::string Neighbours::obstacle() const {
  if (options_.mode == config::Mirrors::kOff) return "replication.mirrors is \"off\"";
  if (other_nodes(options_).empty()) return "the site has no other node";
  if (options_.mode == config::Mirrors::kAuto && other_nodes(options_).size() < kNeighbours) {
    return "the site has only one other node (set replication.mirrors to \"on\" to use it)";
  }
  return "";
}

bool Neighbours::is_shunned(const std::string& node) const {
  const auto until = shunned_until_.find(node);
  return until != shunned_until_.end() && env_.clock.steady() < until->second;
}

std::shared_ptr<Link> Neighbours::link_to(const std::string& node) const {
  const auto link = std::ranges::find(links_, node, [](auto& one) { return one->name().node(); });
  return link == links_.end() ? nullptr : *link;
}

std::vector<std::string> Neighbours::wanted_nodes(Lsn begin, bool is_alone) const {
  std::vector<std::string> nodes;
  bool has_any_failed = false;
  std::size_t trusted = 0;
  for (const std::string& node : other_nodes(options_)) {
    has_any_failed |= is_shunned(node);
    if (is_shunned(node)) continue;
    nodes.push_back(node);
    // A node that has failed is tried beside its substitute, which may need longer than a shunning.
    const auto link = link_to(node);
    trusted += !shunned_until_.contains(node) || (link && link->is_live()) ? 1 : 0;
    if (trusted == kNeighbours) break;
  }
  const std::string& own = own_node(options_);
  auto others = to_others(links_, options_);
  const bool has_lost_all =
      (has_any_failed || link_to(own)) && std::ranges::none_of(others, &Link::is_live);
  // Writes go on alone before silent neighbours count as failed, and a burst could pass the
  // journal.
  const bool may_lose_all = is_alone && has_records_from(begin) &&
                            std::ranges::any_of(others, &Link::is_live) &&
                            (are_silent() || std::ranges::all_of(others, &Link::is_late));
  if ((has_lost_all || may_lose_all) && !is_shunned(own) &&
      rule_holds("keep-the-tail-while-alone")) {
    nodes.push_back(own);
  }
  return nodes;
}

void Neighbours::note_failures() {
  for (const auto& link : links_) {
    const std::string& node = link->name().node();
    if (node == own_node(options_)) {
      if (!link->is_open()) shunned_until_[node] = env_.clock.steady() + kShunAfterRefusal;
    } else if (!link->is_open()) {
      shunned_until_[node] =
          env_.clock.steady() + (link->was_refused() ? kShunAfterRefusal : kShunAfterFailure);
      last_failure_ = fmt::format("its neighbour {} failed ({})", node, link->problem());
    }
  }
}

void Neighbours::tend(std::optional<Lsn> begin, const Links& needed) {
  note_failures();
  const auto wanted = begin && obstacle().empty() ? wanted_nodes(*begin, needed.empty())
                                                  : std::vector<std::string>{};
  std::erase_if(links_, [&](const auto& link) {
    if (std::ranges::count(needed, link) + std::ranges::count(wanted, link->name().node()) == 0) {
      link->close({"it is not needed"});
    }
    return !link->is_open();
  });
  for (const std::string& node : wanted) {
    const auto link = link_to(node);
    if (!link) {
      links_.push_back(std::make_shared<Link>(env_, source_, options_.shard, node, [this] {
        feeder_->feed();
        copy_tail();
        on_change_();
      }));
    } else if (link->awaits_begin() && (*begin >= store_.tail() || donor(*begin) != nullptr)) {
      link->begin_at(*begin);
      link->pump();
    }
  }
  list_links(needed);
  copy_tail();
}

void Neighbours::list_links(const Links& needed) {
  Feeder::Targets targets{.own = link_to(own_node(options_)), .named = needed};
  std::ranges::copy(to_others(links_, options_), std::back_inserter(targets.others));
  feeder_->set_targets(std::move(targets));
}

Link* Neighbours::donor(Lsn from) const {
  const auto live = std::ranges::find_if(links_, [from](const auto& link) {
    return link->is_live() && link->is_sound() && link->end() > from;
  });
  return live == links_.end() || !rule_holds("copy-a-long-tail") ? nullptr : live->get();
}

// So a backlog's tail outlasts its keeper: the next one gets it from the other, a part at a time.
// A link that a burst has left behind needs only to catch up, and the journal is quicker for that.
void Neighbours::copy_tail() {
  if (is_reading_journal_ || std::ranges::any_of(links_, &Link::is_fetching)) return;
  for (const auto& link : links_) {
    const auto from = link->wants_copy_from();
    if (!from) continue;
    Link* const other = donor(*from);
    if (*from >= store_.tail() && (link->is_live() || other == nullptr)) {
      return copy_from_journal(link, *from);
    }
    if (other == nullptr) return link->close({"it fell behind the journal"});
    return other->fetch(*from, [taker = std::weak_ptr(link)](const proto::Tail& part) {
      if (const auto open = taker.lock()) open->forward(part);
    });
  }
}

void Neighbours::copy_from_journal(const std::shared_ptr<Link>& link, Lsn from) {
  if (!reader_) reader_ = env_.loop.worker("mirror", env::Priority::kBackground);
  is_reading_journal_ = true;
  const auto [to, is_whole] = source_.reader().end_of_run_from(from);
  reader_->compute([journal = store_.read_journal(from, to),
                    from]() mutable { return read_run(*std::exchange(journal, nullptr), from); },
                   [this, taker = std::weak_ptr(link), is_whole](Result<proto::Run> run) {
                     is_reading_journal_ = false;
                     const auto open = taker.lock();
                     const Status read = run ? vouch_for(*run, store_, options_.secret)
                                             : std::unexpected(run.error());
                     if (open && !read) open->close(read.error());
                     if (open && read) {
                       run->set_is_whole(is_whole);
                       open->forward(*run);
                     }
                     copy_tail();
                   });
}

void Neighbours::close_all(const Error& reason) {
  for (const auto& link : std::exchange(links_, {})) link->close(reason);
  shunned_until_.clear();  // The failures were probably this node's own.
  list_links({});
}

void Neighbours::tick() {
  for (const auto& link : links_) {
    link->tick();
    link->pump();
  }
  feeder_->tick();
}

Round Neighbours::begin_round() {
  const Round round = source_.begin_round();
  feeder_->feed_soon();
  return round;
}

bool Neighbours::are_silent() const { return feeder_->are_all_silent(); }

void Neighbours::note_write(bool is_timed) {
  source_.reader().note_write();
  if (is_timed) feeder_->time_write();
}

void Neighbours::pump(Lsn trim) {
  source_.set_trim(trim);
  std::uint64_t unsent = 0;
  for (const auto& link : links_) unsent = std::max(unsent, link->unsent_bytes());
  store_.keep_in_memory_from(std::min(trim, Lsn{std::to_underlying(store_.head()) - unsent}));
  feeder_->feed();
}

Links Neighbours::best() const {
  if (!obstacle().empty()) return {};
  Links best;
  for (const std::string& node : other_nodes(options_)) {
    const auto link = link_to(node);
    if (link && link->is_live() && link->is_sound()) best.push_back(link);
    if (best.size() == kNeighbours) return best;
  }
  const bool is_site_small = other_nodes(options_).size() < kNeighbours;
  return is_site_small ? best : Links{};
}

}  // namespace tidemark::mirror
