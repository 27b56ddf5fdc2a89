#include "simulation/client.h"

namespace tidemark::simulation {
namespace {

constexpr sim::Delay kPollInterval{1ms, 40ms};
constexpr Nanos kLongestWait = 1s;
constexpr Nanos kRecoveryTime = 4s;  // After a fault in the site, such as a lost neighbour.
// A write that is too large for a quarter of the journal may be torn, at a multiple of the piece.
constexpr std::uint64_t kMostUntornBytes = 254 * kKiB;
constexpr std::uint64_t kTornPieceBytes = 2 * kKiB;

}  // namespace

Client::Client(Hosts& hosts, Oracle& oracle, std::string site, Part part)
    : hosts_(hosts), oracle_(oracle), site_(std::move(site)), part_(std::move(part)) {
  poll();
}

bool Client::is_connected() const {
  return !node_.empty() && hosts_.machine(node_).is_running() &&
         hosts_.starts(node_) == node_starts_;
}

bool Client::is_ready() const {
  return history_ != nullptr && !is_broken_ && is_connected() && hosts_.node(node_) != nullptr;
}

void Client::poll() {
  sim::World& world = hosts_.world();
  world.after(world.random().draw(kPollInterval), [this] { poll(); });
  if (!is_connected() || (is_broken_ && is_idle())) return connect();
  check_nobody_else_serves();
  if (is_idle()) return;
  const Nanos since =
      std::max(outstanding_.begin()->second, hosts_.troubled_at(site_) + kRecoveryTime);
  if (world.now() - since > kLongestWait) {
    oracle_.report(fmt::format("a request to {} on {} has stalled since {:.6f} s", part_.name,
                               node_, to_seconds(outstanding_.begin()->second)));
  }
}

std::optional<wire::Epoch> Client::epoch_served_by(const std::string& name) const {
  node::Host* host = hosts_.host(name);
  if (host == nullptr) return std::nullopt;
  for (const config::Volume& volume : part_.volumes) {
    const auto opened = host->open(volume.name);
    if (!opened || (*opened)->read_only()) return std::nullopt;
  }
  return host->node().record().epoch();
}

void Client::check_nobody_else_serves() {
  for (const std::string& name : hosts_.config().nodes_of(site_)) {
    const auto its = name == node_ ? std::nullopt : epoch_served_by(name);
    if (its && its->number() > epoch_) is_broken_ = true;
    if (its && its->number() == epoch_) {
      oracle_.report(fmt::format("{} and {} both serve {}", node_, name, part_.name));
    }
  }
}

void Client::connect() {
  lifetime_.renew();
  outstanding_.clear();
  exports_.clear();
  node_.clear();
  history_ = nullptr;
  is_broken_ = false;
  if (stays_away_) return;
  wire::Epoch epoch;
  for (const std::string& name : hosts_.config().nodes_of(site_)) {
    const auto its = epoch_served_by(name);
    if (its && its->number() > epoch.number()) std::tie(node_, epoch) = std::pair(name, *its);
  }
  if (node_.empty()) return look_for_stale_export();
  node_starts_ = hosts_.starts(node_);
  epoch_ = epoch.number();
  open_exports();
  part_.volumes.back().size = exports_.back()->size();
  read_all(0, {}, epoch);
}

void Client::look_for_stale_export() {
  const std::string stale = part_.volumes.front().name + std::string(admin::kStaleSuffix);
  for (const std::string& name : hosts_.config().nodes_of(site_)) {
    node::Node* node = hosts_.node(name);
    if (node != nullptr && node->open(stale)) oracle_.note_withheld(node->record().epoch(), part_);
  }
}

void Client::open_exports() {
  exports_.clear();
  for (const config::Volume& volume : part_.volumes) {
    exports_.push_back(hosts_.host(node_)->open(volume.name).value());
  }
}

template <typename T, typename Then>
Callback<Result<T>> Client::expect(Then then) {
  outstanding_[++requests_] = hosts_.world().now();
  return lifetime_.guard([this, id = requests_, then = std::move(then)](Result<T> answer) mutable {
    if (!is_connected()) return;
    if (outstanding_.erase(id) == 0) return oracle_.report("a request was answered twice");
    if (!answer) return on_error(answer.error());
    ++answers_;
    then(std::move(answer));
  });
}

void Client::on_error(const Error& error) {
  is_broken_ = true;
  if (oracle_.is_handover_expected() || oracle_.epoch().number() > epoch_) return;
  if (hosts_.may_fail(node_)) return;
  oracle_.report(fmt::format("a request to {} on {} failed: {}", part_.name, node_, error.message));
}

void Client::read_all(std::size_t volume, Image so_far, wire::Epoch epoch) {
  if (volume == exports_.size()) {
    history_ = &oracle_.reopen(epoch, part_, node_, so_far);
    return;
  }
  const auto length = static_cast<std::uint32_t>(part_.volumes[volume].size);
  exports_[volume]->read(0, length,
                         expect<Bytes>([this, volume, so_far = std::move(so_far),
                                        epoch = std::move(epoch)](const Result<Bytes>& data) {
                           read_all(volume + 1, so_far + *data, epoch);
                         }));
}

std::uint64_t Client::in_image(Place place) const {
  return place_of(part_, volume_id(part_.volumes[place.volume].name))->offset + place.offset;
}

Callback<Status> Client::on_changed(History::Prefix prefix, Callback<> done) {
  return expect<void>([this, prefix, done = std::move(done)](const Status&) mutable {
    history_->show(prefix, oracle_.now());
    if (done) done();
  });
}

void Client::write(Place place, bool fua, Callback<> done) {
  if (!is_ready()) return;
  const Bytes data = fresh_bytes(hosts_.world().random(), place.length);
  const std::uint64_t piece = data.size() > kMostUntornBytes ? kTornPieceBytes : data.size();
  const std::uint64_t offset = in_image(place);
  for (std::uint64_t at = 0; at < data.size(); at += piece) {
    const bool is_last = at + piece >= data.size();
    history_->send(offset + at, ByteView(data).substr(at, piece), fua && is_last, oracle_.now());
  }
  exports_[place.volume]->write(place.offset, data, fua,
                                on_changed(history_->head(), std::move(done)));
}

void Client::zero(Place place, bool fua, Callback<> done) {
  if (!is_ready()) return;
  history_->send(in_image(place), Bytes(place.length, '\0'), fua, oracle_.now());
  exports_[place.volume]->zero(place.offset, place.length, fua,
                               on_changed(history_->head(), std::move(done)));
}

void Client::flush(Callback<> done) {
  if (!is_ready()) return;
  hosts_.world().random().pick(exports_)->flush(expect<void>(
      [this, covered = history_->shown(), done = std::move(done)](const Status&) mutable {
        history_->flush(covered);
        if (done) done();
      }));
}

void Client::read(Place place, Callback<> done) {
  if (!is_ready()) return;
  auto check = [this, place, least = history_->shown(),
                done = std::move(done)](const Result<Bytes>& data) mutable {
    const Status right = data->size() == place.length
                             ? history_->read(in_image(place), *data, least, oracle_.now())
                             : fail("a read gave {} bytes for {}", data->size(), place.length);
    if (!right)
      oracle_.report(fmt::format("{} on {}: {}", part_.name, node_, right.error().message));
    if (done) done();
  };
  exports_[place.volume]->read(place.offset, static_cast<std::uint32_t>(place.length),
                               expect<Bytes>(std::move(check)));
}

}  // namespace tidemark::simulation
