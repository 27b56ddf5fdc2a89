#include "nbd/widener.h"

#include <algorithm>

#include "base/join.h"

namespace tidemark::nbd {
namespace {

std::uint64_t round_down(std::uint64_t offset) { return offset - offset % kSectorBytes; }
std::uint64_t round_up(std::uint64_t offset) { return round_down(offset + kSectorBytes - 1); }
bool is_aligned(std::uint64_t offset, std::uint64_t length) {
  return (offset | length) % kSectorBytes == 0;
}

// The answer waits for all three changes, so that none lands after it.
void write_around_zeroes(Export& volume, std::uint64_t offset, ByteView sectors, std::uint64_t gap,
                         bool fua, Callback<Status> done) {
  const auto outcome = std::make_shared<Status>();
  const auto one_done =
      join(3, [outcome, done = std::move(done)](const Status&) mutable { done(*outcome); });
  const auto part_done = [outcome, one_done](Status status) {
    if (!status) *outcome = std::move(status);
    one_done();
  };
  volume.as_one([&] {
    volume.write(offset, sectors.substr(0, kSectorBytes), fua, part_done);
    volume.zero(offset + kSectorBytes, gap, fua, part_done);
    volume.write(offset + kSectorBytes + gap, sectors.substr(kSectorBytes), fua, part_done);
  });
}

}  // namespace

class Widener::Front final : public Export {
 public:
  Front(std::shared_ptr<Widener> widener, std::shared_ptr<Export> volume)
      : widener_(std::move(widener)), volume_(std::move(volume)) {}

  std::uint64_t size() const override { return volume_->size(); }
  bool read_only() const override { return volume_->read_only(); }
  std::uint32_t max_write_bytes() const override { return volume_->max_write_bytes(); }
  void flush(Callback<Status> done) override { volume_->flush(std::move(done)); }

  void read(std::uint64_t offset, std::uint32_t length, Callback<Result<Bytes>> done) override {
    in_turn(offset, length, false, [=, &volume = *volume_, done = std::move(done)]() mutable {
      volume.read(offset, length, std::move(done));
    });
  }

  void block_status(std::uint64_t offset, std::uint64_t length,
                    Callback<Result<std::vector<Run>>> done) override {
    in_turn(offset, length, false, [=, &volume = *volume_, done = std::move(done)]() mutable {
      volume.block_status(offset, length, std::move(done));
    });
  }

  void write(std::uint64_t offset, ByteView data, bool fua, Callback<Status> done) override {
    if (is_aligned(offset, data.size()) && widener_->is_free(offset, data.size())) {
      return volume_->write(offset, data, fua, std::move(done));
    }
    widener_->write(volume_, offset, data, fua, std::move(done));
  }

  void write_lent(std::uint64_t offset, ByteView data, bool fua, Callback<Status> done) override {
    if (!is_aligned(offset, data.size())) {
      return widener_->write(volume_, offset, data, fua, std::move(done));
    }
    in_turn(offset, data.size(), true, [=, &volume = *volume_, done = std::move(done)]() mutable {
      volume.write_lent(offset, data, fua, std::move(done));
    });
  }

  void zero(std::uint64_t offset, std::uint64_t length, bool fua, Callback<Status> done) override {
    if (is_aligned(offset, length)) {
      return in_turn(offset, length, true,
                     [=, &volume = *volume_, done = std::move(done)]() mutable {
                       volume.zero(offset, length, fua, std::move(done));
                     });
    }
    if (bytes_to_write_for_zeroes(offset, length) != 0) {
      return write(offset, Bytes(length, '\0'), fua, std::move(done));
    }
    const std::uint64_t gap = round_up(offset + length) - round_down(offset) - 2 * kSectorBytes;
    widener_->write(volume_, offset, Bytes(length - gap, '\0'), fua, std::move(done), gap);
  }

 private:
  void in_turn(std::uint64_t offset, std::uint64_t length, bool is_change, auto pass_on) {
    if (widener_->is_free(offset, length)) return pass_on();
    widener_->add({volume_, round_down(offset), round_up(offset + length), is_change,
                   Callback<>(std::move(pass_on))});
  }

  std::shared_ptr<Widener> widener_;
  std::shared_ptr<Export> volume_;
};

std::shared_ptr<Export> Widener::in_front_of(std::shared_ptr<Export> volume) {
  return std::make_shared<Front>(shared_from_this(), std::move(volume));
}

bool Widener::is_free(std::uint64_t offset, std::uint64_t length) const {
  return std::ranges::none_of(
      waiting_, [&](const Waiting& other) { return other.overlaps(offset, offset + length); });
}

void Widener::write(std::shared_ptr<Export> volume, std::uint64_t offset, ByteView data, bool fua,
                    Callback<Status> done, std::uint64_t gap) {
  const std::uint64_t begin = round_down(offset);
  const std::uint64_t end = round_up(offset + data.size());
  Write write{
      .offset = offset, .length = data.size(), .fua = fua, .done = std::move(done), .gap = gap};
  write.sectors.reserve(end - begin);
  write.sectors.append(offset - begin, '\0').append(data).resize(end - begin);
  if (begin != offset) write.edges.push_back({begin});
  if (end != offset + data.size() && (write.edges.empty() || end - begin > kSectorBytes)) {
    write.edges.push_back({end + gap - kSectorBytes});
  }
  add({std::move(volume), begin, end + gap, true, std::move(write)});
}

void Widener::add(Waiting waiting) {
  waiting.blockers = std::ranges::count_if(
      waiting_, [&](const Waiting& other) { return other.overlaps(waiting.begin, waiting.end); });
  const auto place = waiting_.insert(waiting_.end(), std::move(waiting));
  if (place->blockers == 0) run(place);
}

// A loop, since each may free the next.
void Widener::run(Place place) {
  ready_.push_back(place);
  if (std::exchange(is_running_, true)) return;
  const auto self = shared_from_this();
  for (; !ready_.empty(); ready_.pop_front()) step(ready_.front());
  is_running_ = false;
}

void Widener::step(Place place) {
  auto* write = std::get_if<Write>(&place->work);
  if (write == nullptr) {
    std::get<Callback<>>(place->work)();
    return leave(place, {});
  }
  const std::shared_ptr<Export> volume = place->volume;
  const auto edge = std::ranges::find(write->edges, Bytes(), &Edge::rest);
  if (edge != write->edges.end()) {
    auto on_read = [self = shared_from_this(), place, write, edge](Result<Bytes> rest) {
      if (rest) {
        edge->rest = std::move(*rest);
      } else {
        place->work = [done = std::move(write->done), error = rest.error()]() mutable {
          done(std::unexpected(error));
        };
      }
      self->run(place);
    };
    return volume->read(edge->offset, kSectorBytes, std::move(on_read));
  }
  const auto sectors = std::make_shared<Bytes>(std::move(write->sectors));
  const std::uint64_t front = write->offset - place->begin;
  const std::uint64_t back = sectors->size() - front - write->length;
  if (front != 0) write->edges.front().rest.copy(sectors->data(), front);
  if (back != 0) {
    write->edges.back().rest.copy(&(*sectors)[front + write->length], back, kSectorBytes - back);
  }
  if (write->gap != 0) {
    write_around_zeroes(*volume, place->begin, *sectors, write->gap, write->fua,
                        std::move(write->done));
    return leave(place, {});
  }
  auto done = [sectors, done = std::move(write->done)](Status status) mutable {
    done(std::move(status));
  };
  sectors->size() > kMostBytesInOneGo
      ? volume->write_lent(place->begin, *sectors, write->fua, std::move(done))
      : volume->write(place->begin, *sectors, write->fua, std::move(done));
  leave(place, *sectors);
}

// A read of those sectors would wait until they are durable. Handing them on lets a row of small
// appends share one sync.
void Widener::leave(Place place, ByteView written) {
  for (auto later = std::next(place); later != waiting_.end(); ++later) {
    if (!later->overlaps(place->begin, place->end)) continue;
    if (--later->blockers == 0) ready_.push_back(later);
    auto* write = std::get_if<Write>(&later->work);
    if (write == nullptr || !place->is_change) continue;
    const bool is_known = !written.empty() && later->volume == place->volume;
    for (Edge& edge : write->edges) {
      if (!place->overlaps(edge.offset, edge.offset + kSectorBytes)) continue;
      edge.rest = is_known ? written.substr(edge.offset - place->begin, kSectorBytes) : ByteView();
    }
  }
  waiting_.erase(place);
}

}  // namespace tidemark::nbd
