#include "simulator/client.h"

#include "base/join.h"
#include "nbd/widener.h"
#include "store/block.h"
#include "store/store.h"
#include "wire/owners.h"

namespace tidemark::simulator {
namespace {

constexpr fake::Delay kPollInterval{1ms, 40ms};
constexpr Nanos kLongestWait = 1s;
constexpr Nanos kWaitForMending = 5s;  // Of a read of a bad block, while none is mended.
constexpr Nanos kRecoveryTime = 4s;    // After a fault in the site, such as a lost neighbour.
constexpr std::uint64_t kMostUnlentBytes = 254 * kKiB;

Place block_at(const Part& part, std::uint64_t offset_in_image) {
  const auto [volume, offset] = volume_at(part, offset_in_image);
  return {static_cast<std::size_t>(volume - part.volumes.data()), offset,
          std::min(store::kBlockBytes, volume->size - offset)};
}

std::uint64_t end_of(const Place& place) { return place.offset + place.length; }

// A long one that is not aligned goes on as its first sector, its last, and the rest.
std::vector<Place> pieces_of_zeroing(const Place& all) {
  using nbd::kSectorBytes;
  if (nbd::bytes_to_write_for_zeroes(all.offset, all.length) != 0 ||
      (all.offset | all.length) % kSectorBytes == 0) {
    return {all};
  }
  const std::uint64_t second = (all.offset / kSectorBytes + 1) * kSectorBytes;
  const std::uint64_t last = (end_of(all) - 1) / kSectorBytes * kSectorBytes;
  return {{all.volume, all.offset, second - all.offset},
          {all.volume, second, last - second},
          {all.volume, last, end_of(all) - last}};
}

Callback<Status> when_changed(Callback<> done) {
  return [done = std::move(done)](const Status& changed) mutable {
    if (changed && done) done();
  };
}

}  // namespace

// Between a widener and the node, so that the history has changes in the order that the node gets.
class Client::Wire final : public nbd::Export {
 public:
  Wire(Client& client, std::size_t volume) : client_(client), volume_(volume) {}

  std::uint64_t size() const override { return client_.part_.volumes[volume_].size; }
  bool read_only() const override { return false; }
  void read(std::uint64_t offset, std::uint32_t length, Callback<Result<Bytes>> done) override {
    client_.send_read({volume_, offset, length}, std::move(done));
  }
  void write(std::uint64_t offset, ByteView data, bool fua, Callback<Status> done) override {
    client_.send_write({volume_, offset, data.size()}, data, fua,
                       std::bind_front(std::move(done), Status{}));
  }
  void zero(std::uint64_t offset, std::uint64_t length, bool fua, Callback<Status> done) override {
    client_.send_zero({volume_, offset, length}, fua, std::bind_front(std::move(done), Status{}));
  }
  void as_one(Callback<> changes) override {
    client_.is_ready() ? client_.exports_[volume_]->as_one(std::move(changes)) : changes();
  }
  void flush(Callback<Status> done) override {
    client_.flush(std::bind_front(std::move(done), Status{}));
  }
  void block_status(std::uint64_t offset, std::uint64_t length,
                    Callback<Result<std::vector<nbd::Run>>> done) override {
    client_.exports_[volume_]->block_status(offset, length, std::move(done));
  }

 private:
  Client& client_;
  std::size_t volume_;
};

Client::Client(Hosts& hosts, Oracle& oracle, std::string site, Part part)
    : hosts_(hosts), oracle_(oracle), site_(std::move(site)), part_(std::move(part)) {
  poll();
}

bool Client::is_connected() const {
  return !node_.empty() && hosts_.still_runs(node_, node_starts_);
}

bool Client::is_ready() const {
  return history_ != nullptr && !is_broken_ && is_connected() && hosts_.node(node_) != nullptr;
}

void Client::poll() {
  fake::World& world = hosts_.world();
  world.after(world.random().draw(kPollInterval), [this] { poll(); });
  if (!is_connected() || (is_broken_ && is_idle()) || has_new_owner_) return connect();
  check_nobody_else_serves();
  if (hosts_.machine(node_).timing().disk > 0ns) own_disk_slow_at_ = world.now();
  if (is_idle()) return;
  for (const auto& [id, request] : outstanding_) {
    const Nanos since =
        std::max({request.sent, own_disk_slow_at_, hosts_.troubled_at(site_) + kRecoveryTime});
    if (world.now() - since <= kLongestWait) continue;
    if (!may_meet_bad_block(request) ||
        world.now() - std::max(since, last_mended_at()) > kLongestWait + kWaitForMending) {
      return oracle_.report(fmt::format("a request to {} on {} has stalled since {:.6f} s",
                                        part_.name, node_, to_seconds(request.sent)));
    }
  }
}

Nanos Client::last_mended_at() {
  const node::Node* node = hosts_.node(node_);
  if (node == nullptr || looked_at_ == hosts_.world().now()) return mended_at_;
  looked_at_ = hosts_.world().now();
  const admin::proto::NodeStatus status = node->status({});
  for (const admin::proto::ShardStatus& shard : status.shards()) {
    if (shard.name() != part_.shard || shard.is_absent()) continue;
    if (shard.blocks().mended() != mended_) mended_at_ = looked_at_;
    mended_ = shard.blocks().mended();
  }
  return mended_at_;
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
    if (its && its->number() > epoch_.number()) is_broken_ = true;
    if (!its || its->number() != epoch_.number()) continue;
    // An old owner may still take requests. Ownership sees to it that it answers none.
    if (wire::supersedes(*its, epoch_, part_.shard)) {
      has_new_owner_ = true;
    } else if (!wire::supersedes(epoch_, *its, part_.shard)) {
      oracle_.report(fmt::format("{} and {} both serve {}", node_, name, part_.name));
    }
  }
}

void Client::connect() {
  lifetime_.renew();
  outstanding_.clear();
  widening_.clear();
  if (std::exchange(has_new_owner_, false) || (is_connected() && tenancy_->may_be_refused)) {
    tenancy_->exports = exports_;
  }
  exports_.clear();
  node_.clear();
  history_ = nullptr;
  is_broken_ = false;
  if (stays_away_) return oracle_.ownership().close_stale_connections(part_.name);
  wire::Epoch epoch;
  for (const std::string& name : hosts_.config().nodes_of(site_)) {
    const auto its = epoch_served_by(name);
    if (its && wire::supersedes(*its, epoch, part_.shard))
      std::tie(node_, epoch) = std::pair(name, *its);
  }
  if (node_.empty()) return look_for_stale_export();
  node_starts_ = hosts_.starts(node_);
  epoch_ = epoch;
  tenancy_ = &oracle_.ownership().begin_tenancy(epoch.number(), part_, node_);
  open_exports();
  make_fronts();
  part_.volumes.back().size = exports_.back()->size();
  std::exchange(has_met_bad_block_, false) && oracle_.may_overwrite_lost_blocks()
      ? read_each_block(epoch)
      : read_all(0, {}, epoch);
}

void Client::make_fronts() {
  fronts_.clear();
  for (std::size_t volume = 0; volume < exports_.size(); ++volume) {
    const auto wire = std::make_shared<Wire>(*this, volume);
    fronts_.push_back(widens_ ? std::make_shared<nbd::Widener>()->in_front_of(wire) : wire);
  }
}

void Client::stop_widening() {
  widens_ = false;
  make_fronts();
}

void Client::look_for_stale_export() {
  const std::string stale = part_.volumes.front().name + std::string(status::kStaleSuffix);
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
Callback<Result<T>> Client::expect(Then then, std::optional<Place> read, History::Prefix written) {
  outstanding_[++requests_] = {hosts_.world().now(), read};
  auto handle =
      lifetime_.guard([this, id = requests_, then = std::move(then)](Result<T> answer) mutable {
        if (!is_connected()) return;
        const auto request = outstanding_.extract(id);
        if (!request) return oracle_.report("a request was answered twice");
        if (!answer) return on_error(request.mapped(), answer.error());
        ++answers_;
        then(std::move(answer));
      });
  return [on_success = oracle_.ownership().on_success(*tenancy_, written),
          handle = std::move(handle)](Result<T> answer) mutable {
    if (answer) on_success();
    handle(std::move(answer));
  };
}

bool Client::may_meet_bad_block(const Request& request) const {
  return request.read &&
         hosts_.wounds().may_have_cost(part_.volumes[request.read->volume].name,
                                       {request.read->offset, request.read->length});
}

void Client::on_error(const Request& request, const Error& error) {
  is_broken_ = true;
  has_met_bad_block_ |= error.code == store::kBadBlock;
  if (oracle_.is_handover_expected() || oracle_.epoch().number() > epoch_.number()) return;
  if (hosts_.may_fail(node_)) return;
  if (error.code == store::kBadBlock && may_meet_bad_block(request)) return;
  if (oracle_.ownership().excuse_refusal(*tenancy_)) return;
  oracle_.report(fmt::format("a request to {} on {} failed: {}", part_.name, node_, error.message));
}

void Client::reopen(const wire::Epoch& epoch, const Image& image) {
  history_ = &oracle_.reopen(epoch, part_, node_, image);
  oracle_.ownership().note_reopened(*tenancy_, history_->head());
}

void Client::read_all(std::size_t volume, Image so_far, wire::Epoch epoch) {
  if (volume == exports_.size()) return reopen(epoch, so_far);
  const auto length = static_cast<std::uint32_t>(part_.volumes[volume].size);
  exports_[volume]->read(
      0, length,
      expect<Bytes>([this, volume, so_far = std::move(so_far), epoch = std::move(epoch)](
                        const Result<Bytes>& data) { read_all(volume + 1, so_far + *data, epoch); },
                    Place{volume, 0, length}));
}

void Client::read_each_block(const wire::Epoch& epoch) {
  const auto image = std::make_shared<Image>(zeroed_image(part_));
  const auto one_done = join(store::blocks_to_hold(image->size()), [=, this](const Status& all) {
    if (all && is_connected()) overwrite_lost_blocks(epoch, *image);
  });
  for (std::uint64_t offset = 0; offset < image->size(); offset += store::kBlockBytes) {
    const Place block = block_at(part_, offset);
    const VolumeId id = volume_id(part_.volumes[block.volume].name);
    auto lay = expect<Bytes>(
        [=](const Result<Bytes>& data) {
          data->copy(&(*image)[offset], data->size());
          one_done(Status{});
        },
        block);
    auto mark_if_lost = [=, lay = std::move(lay)](Result<Bytes> data) mutable {
      const bool is_lost = !data && data.error().code == store::kBadBlock;
      lay(is_lost ? store::bad_mark({id, block.offset, block.length}) : std::move(data));
    };
    exports_[block.volume]->read(block.offset, static_cast<std::uint32_t>(block.length),
                                 std::move(mark_if_lost));
  }
}

// As an operator does, from the engine's backup.
void Client::overwrite_lost_blocks(const wire::Epoch& epoch, const Image& image) {
  const Holes lost = marks_in(image, part_);
  if (!hosts_.wounds().may_have_cost(part_, lost)) {
    return oracle_.report(fmt::format("{} has lost a block that nothing struck", part_.name));
  }
  const bool has_standby = oracle_.committed_cut() != 0 || epoch.number() == 1;
  if (!lost.empty() && !(has_standby ? oracle_.is_lost_everywhere(part_, lost)
                                     : has_no_second_copy_of(hosts_, node_, part_, lost))) {
    is_broken_ = has_met_bad_block_ = true;
    return;
  }
  reopen(epoch, image);
  for (const std::uint64_t offset : lost) write(block_at(part_, offset), false);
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
  Bytes data = fresh_bytes(hosts_.world().random(), place.length);
  echo_.mix_into(data, echo_chance_, hosts_.world().random());
  write_bytes(place, data, fua, std::move(done));
}

void Client::write_bytes(Place place, const Bytes& data, bool fua, Callback<> done) {
  if (!is_ready()) return;
  // As qemu does, it sends no more in one request than the export takes.
  const std::uint64_t most = exports_[place.volume]->max_write_bytes();
  const auto one_done = join((data.size() + most - 1) / most, when_changed(std::move(done)));
  for (std::uint64_t at = 0; at < data.size() && is_ready(); at += most) {
    const ByteView piece = ByteView(data).substr(at, most);
    widening_.emplace_back(Place{place.volume, place.offset + at, piece.size()}, Bytes(piece));
    fronts_[place.volume]->write(place.offset + at, piece, fua, one_done);
  }
}

void Client::check_widening(Place place, ByteView data) {
  const auto sent = std::ranges::find_if(widening_, [&](const Change& change) {
    return change.place.volume == place.volume && change.place.offset < end_of(place) &&
           place.offset < end_of(change.place);
  });
  if (sent != widening_.end() && place.offset <= sent->place.offset &&
      end_of(sent->place) <= end_of(place)) {
    Bytes right(history_->image().substr(in_image(place), place.length));
    sent->data.resize(sent->place.length);
    sent->data.copy(&right[sent->place.offset - place.offset], sent->data.size());
    widening_.erase(sent);
    if (data == right) return;
  }
  oracle_.report(fmt::format("{} gets {} bytes at {} that are no change as it was sent", part_.name,
                             place.length, in_image(place)));
}

void Client::send_write(Place place, ByteView data, bool fua, Callback<> done) {
  if (!is_ready()) return;
  check_widening(place, data);
  // A copy takes a write a record at a time, so a crash may leave only the first of them.
  for (std::uint64_t at = 0; at < data.size(); at += store::kMaxRecordPayload) {
    history_->send(in_image(place) + at, data.substr(at, store::kMaxRecordPayload), oracle_.now());
  }
  Callback<Status> answered = on_changed(history_->head(), std::move(done));
  nbd::Export& volume = *exports_[place.volume];
  if (data.size() <= kMostUnlentBytes)
    return volume.write(place.offset, data, fua, std::move(answered));
  auto lent = std::make_unique<const Bytes>(data);
  const ByteView view = *lent;
  volume.write_lent(place.offset, view, fua,
                    [lent = std::move(lent), answered = std::move(answered)](
                        Status outcome) mutable { answered(std::move(outcome)); });
}

void Client::zero(Place place, bool fua, Callback<> done) {
  if (!is_ready()) return;
  for (const Place& piece : widens_ ? pieces_of_zeroing(place) : std::vector{place}) {
    widening_.push_back({piece});
  }
  fronts_[place.volume]->zero(place.offset, place.length, fua, when_changed(std::move(done)));
}

void Client::send_zero(Place place, bool fua, Callback<> done) {
  if (!is_ready()) return;
  const Bytes zeroes(place.length, '\0');
  check_widening(place, zeroes);
  history_->send(in_image(place), zeroes, oracle_.now());
  exports_[place.volume]->zero(place.offset, place.length, fua,
                               on_changed(history_->head(), std::move(done)));
}

void Client::flush(Callback<> done) {
  if (!is_ready()) return;
  hosts_.world().random().pick(exports_)->flush(
      expect<void>([done = std::move(done)](const Status&) mutable {
        if (done) done();
      }));
}

void Client::read(Place place, Callback<> done) {
  if (!is_ready()) return;
  fronts_[place.volume]->read(place.offset, static_cast<std::uint32_t>(place.length),
                              [done = std::move(done)](const Result<Bytes>&) mutable {
                                if (done) done();
                              });
}

void Client::send_read(Place place, Callback<Result<Bytes>> done) {
  if (!is_ready()) return;
  auto check = [this, place, least = history_->shown(),
                done = std::move(done)](const Result<Bytes>& data) mutable {
    const Status right = data->size() == place.length
                             ? history_->read(in_image(place), *data, least, oracle_.now())
                             : fail("a read gave {} bytes for {}", data->size(), place.length);
    if (!right)
      oracle_.report(fmt::format("{} on {}: {}", part_.name, node_, right.error().message));
    done(data);
  };
  exports_[place.volume]->read(place.offset, static_cast<std::uint32_t>(place.length),
                               expect<Bytes>(std::move(check), place));
}

}  // namespace tidemark::simulator
