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

}  // namespace

class Widener::Front final : public Export {
 public:
  Front(std::shared_ptr<Widener> widener, std::shared_ptr<Export> volume)
      : widener_(std::move(widener)), volume_(std::move(volume)) {}

  std::uint64_t size() const override { return volume_->size(); }
  bool read_only() const override { return volume_->read_only(); }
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
    const std::uint64_t end = offset + length;
    const std::uint64_t whole_begin = round_up(offset);
    const std::uint64_t whole_end = round_down(end);
    // The answer waits for all three parts, so that none lands after it.
    const auto outcome = std::make_shared<Status>();
    const auto one_done =
        join(3, [outcome, done = std::move(done)](const Status&) mutable { done(*outcome); });
    const auto part_done = [outcome, one_done](Status status) {
      if (!status) *outcome = std::move(status);
      one_done();
    };
    const auto write_zeroes = [&](std::uint64_t from, std::uint64_t to) {
      from == to ? one_done() : write(from, Bytes(to - from, '\0'), fua, part_done);
    };
    write_zeroes(offset, whole_begin);
    zero(whole_begin, whole_end - whole_begin, fua, part_done);
    write_zeroes(whole_end, end);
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
                    Callback<Status> done) {
  const std::uint64_t begin = round_down(offset);
  const std::uint64_t end = round_up(offset + data.size());
  Write write{.offset = offset, .length = data.size(), .fua = fua, .done = std::move(done)};
  write.sectors.reserve(end - begin);
  write.sectors.append(offset - begin, '\0').append(data).resize(end - begin);
  if (begin != offset) write.edges.push_back({begin});
  if (end != offset + data.size() && (write.edges.empty() || end - begin > kSectorBytes)) {
    write.edges.push_back({end - kSectorBytes});
  }
  add({std::move(volume), begin, end, true, std::move(write)});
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
