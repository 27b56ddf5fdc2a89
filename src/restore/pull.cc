#include "restore/pull.h"

#include <algorithm>

#include "base/join.h"
#include "history/protocol.h"
#include "history/scan.h"

namespace tidemark::restore {
namespace {

constexpr Nanos kPatience = 60s;
// Each costs two round trips even if it is empty.
constexpr std::uint64_t kStretchesPerVolume = 64;

}  // namespace

Pull::Pull(env::Env env, SourceLine& source, const std::string& copy,
           std::vector<config::Volume> volumes, Meter& meter)
    : env_(env), source_(source), volumes_(std::move(volumes)), meter_(meter) {
  std::ranges::sort(volumes_, {}, [](const auto& volume) { return volume_id(volume.name); });
  for (const config::Volume& volume : volumes_) {
    const std::uint64_t turns = volume.size / kStretchesPerVolume / history::kTurnBytes + 1;
    const std::uint64_t length = turns * history::kTurnBytes;
    for (std::uint64_t at = 0; at < volume.size; at += length) {
      stretches_.push_back({volume_id(volume.name), at, std::min(length, volume.size - at)});
    }
    meter_.progress.total_bytes += volume.size;
  }
  while (lanes_.size() < std::min(kLanes, stretches_.size())) {
    Lane& lane = lanes_.emplace_back(std::make_unique<history::Line>(env, source.shard(), copy));
    lane.timer = env.loop.timer([&lane] { std::exchange(lane.next, {})(); });
  }
}

history::Lines Pull::lines() const {
  history::Lines lines;
  for (const Lane& lane : lanes_) lines.push_back(lane.line.get());
  return lines;
}

void Pull::run(Callback<Status> done) {
  if (lanes_.empty()) return done({});
  const auto one_done = join(lanes_.size(), std::move(done));
  for (Lane& lane : lanes_) {
    lane.done = one_done;
    step(lane);
  }
}

template <typename Then>
auto Pull::unless_failed(Lane& lane, Then then) {
  return [&lane, then = std::move(then)](auto result) {
    result ? then(std::move(*result)) : lane.done(std::unexpected(result.error()));
  };
}

void Pull::step(Lane& lane) {
  if (!lane.differing.empty()) return move(lane);
  if (lane.left.length == 0) {
    if (stretches_.empty()) {
      lane.line->hang_up();
      return lane.done({});
    }
    lane.left = stretches_.front();
    stretches_.pop_front();
  }
  go_on_at(lane, meter_.next_scan_at, [this, &lane] { scan(lane); });
}

void Pull::go_on_at(Lane& lane, Nanos time, Callback<> next) const {
  lane.next = std::move(next);
  lane.timer->set(std::max(time - env_.clock.steady(), 0ns));
}

void Pull::scan(Lane& lane) {
  history::proto::Request request;
  history::proto::Scan& scan = *request.mutable_scan();
  *scan.mutable_range() = history::range_of(lane.left);
  scan.set_block_bytes(history::kCoarseBlockBytes);
  scan.set_seed(env_.loop.random());
  auto on_scanned = [this, &lane, scan,
                     began = env_.clock.steady()](const history::Answer& answer) {
    const std::uint64_t read =
        std::min(answer.reply.digests().read_bytes(), 2 * history::kTurnBytes);
    // Lanes that scanned at once take turns to move what they found.
    const Nanos turn = std::max(meter_.next_scan_at, began);
    meter_.next_scan_at = turn + Nanos{read * (1s / 1ns) / meter_.rate};
    go_on_at(lane, read == 0 ? began : turn,
             [this, &lane, scan, found = answer.reply.digests()] { compare(lane, scan, found); });
  };
  lane.line->ask(request, {}, kPatience, unless_failed(lane, on_scanned));
}

void Pull::compare(Lane& lane, const history::proto::Scan& scan,
                   const history::proto::Digests& found) {
  if (found.end() <= lane.left.offset || found.end() > lane.left.end()) {
    return lane.done(fail("{} sent checksums of another range", lane.line->node()));
  }
  if (!found.unreadable().empty()) {
    const auto volume = std::ranges::find(volumes_, lane.left.volume,
                                          [](const auto& one) { return volume_id(one.name); });
    return lane.done(fail("{} cannot read {} at {}: stop that node to use the other copy",
                          lane.line->node(), volume->name, found.unreadable(0)));
  }
  proto::Request request;
  *request.mutable_compare()->mutable_scan() = scan;
  *request.mutable_compare()->mutable_digests() = found;
  auto on_compared = [this, &lane,
                      passed = found.end() - lane.left.offset](const proto::Reply& reply) {
    lane.differing.assign(reply.differing().begin(), reply.differing().end());
    lane.left.offset += passed;
    lane.left.length -= passed;
    meter_.progress.passed_bytes += passed;
    step(lane);
  };
  source_.ask(std::move(request), {}, unless_failed(lane, on_compared));
}

void Pull::move(Lane& lane) {
  history::proto::Request read;
  *read.mutable_read() = lane.differing.front();
  auto on_written = [this, &lane](const proto::Reply&) {
    meter_.progress.moved_bytes += lane.differing.front().length();
    lane.differing.pop_front();
    step(lane);
  };
  auto on_read = [this, &lane, on_written](history::Answer answer) {
    proto::Request write;
    *write.mutable_write() = lane.differing.front();
    source_.ask(std::move(write), std::move(answer.body), unless_failed(lane, on_written));
  };
  lane.line->ask(read, {}, kPatience, unless_failed(lane, on_read));
}

}  // namespace tidemark::restore
