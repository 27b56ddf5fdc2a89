#include "bench/player.h"

#include <libnbd.h>

#include <algorithm>
#include <thread>

namespace tidemark::bench {
namespace {
constexpr std::size_t kMostRequests = 64;
}  // namespace

Status Player::connect(const workload::Exports& exports) {
  volumes_.clear();
  for (const unsigned volume : {0U, 1U}) {
    const std::string name = Trace::volume_name(database_, volume);
    const auto found = std::ranges::find(exports, name, &workload::Export::volume);
    if (found == exports.end()) return fail("the site does not serve {}", name);
    nbd_handle* handle = volumes_.emplace_back(workload::make_nbd_handle()).get();
    if (nbd_connect_uri(handle, found->uri.c_str()) < 0) return workload::nbd_failure(found->uri);
  }
  return {};
}

Status Player::play(const workload::Exports& exports, double bytes_per_second,
                    const std::atomic<bool>& stop) {
  TRY(connect(exports));
  const auto began = std::chrono::steady_clock::now();
  while (!stop) {
    auto change = trace_.next();
    TRY(change);
    if (!*change) break;
    is_measured_ = trace_.is_measured();
    std::this_thread::sleep_until(began + 1s * written_bytes_.load() / bytes_per_second);
    written_bytes_ += static_cast<double>((*change)->data.size());
    TRY(send(std::move(**change)));
  }
  while (!requests_.empty()) TRY(await_oldest());
  return {};
}

Status Player::send(Trace::Change change) {
  // NBD does not order requests that are under way together.
  const auto overlaps = [&](const Request& request) {
    const Trace::Change& other = request.change;
    return other.volume == change.volume && other.offset < change.offset + change.length &&
           change.offset < other.offset + other.length;
  };
  while (requests_.size() >= kMostRequests || std::ranges::any_of(requests_, overlaps)) {
    TRY(await_oldest());
  }
  expected_.write({VolumeId{change.volume}, change.offset, change.length}, change.data);
  auto& [sent, cookie] = requests_.emplace_back(std::move(change));
  nbd_handle* volume = volumes_[sent.volume].get();
  cookie = sent.data.empty()
               ? nbd_aio_zero(volume, sent.length, sent.offset, {}, 0)
               : nbd_aio_pwrite(volume, sent.data.data(), sent.length, sent.offset, {}, 0);
  while (cookie >= 0 && (nbd_aio_get_direction(volume) & LIBNBD_AIO_DIRECTION_WRITE) != 0) {
    if (nbd_poll(volume, -1) < 0) cookie = -1;
  }
  if (cookie < 0) return workload::nbd_failure("a write could not be sent");
  return {};
}

Status Player::await_oldest() {
  const Request& oldest = requests_.front();
  if (!workload::await_command(volumes_[oldest.change.volume].get(), oldest.cookie)) {
    return workload::nbd_failure("a write failed");
  }
  requests_.pop_front();
  return {};
}

Result<std::uint64_t> Player::verify(const workload::Exports& exports) {
  TRY(connect(exports));
  Bytes found(MemoryVolumes::kPageBytes, '\0');
  for (const auto& [place, page] : expected_.pages()) {
    const auto [volume, offset] = place;
    if (nbd_pread(volumes_[std::to_underlying(volume)].get(), found.data(), found.size(), offset,
                  0) < 0) {
      return workload::nbd_failure("a read failed");
    }
    if (found == page) continue;
    return fail("the image is WRONG: {} differs after offset {}",
                Trace::volume_name(database_, std::to_underlying(volume)), offset);
  }
  return expected_.pages().size() * found.size();
}

}  // namespace tidemark::bench
