#include "bench/hammer.h"

#include <libnbd.h>
#include <xxhash.h>

#include <algorithm>
#include <numeric>

#include "workload/system.h"

namespace tidemark::bench {
namespace {
constexpr std::size_t kBlock = 4 * kKiB;
constexpr int kSilenceMilliseconds = 60'000;
}  // namespace

Status Hammer::connect(const std::string& uri) {
  volume_ = workload::make_nbd_handle();
  if (nbd_connect_uri(volume_.get(), uri.c_str()) < 0) return workload::nbd_failure(uri);
  checksums_.resize(nbd_get_size(volume_.get()) / kBlock);
  return {};
}

Result<Hammer::Tally> Hammer::run(const Blows& blows) {
  std::vector<std::uint64_t> places(checksums_.size() * kBlock / blows.bytes);
  std::iota(places.begin(), places.end(), 0);
  std::ranges::shuffle(places, random_);
  requests_.assign(blows.depth, {Bytes(blows.bytes, '\0')});
  const Nanos began = workload::boot_time();
  for (std::size_t sent = 0;;) {
    const bool is_early = workload::boot_time() < began + blows.limit;
    for (Request& request : requests_) {
      if (request.cookie != 0 || !is_early || (sent >= places.size() && !blows.repeats)) continue;
      request.offset = places[sent++ % places.size()] * blows.bytes;
      TRY(send(request, blows.is_write));
    }
    if (std::ranges::none_of(requests_, &Request::cookie)) {
      return Tally{sent, workload::boot_time() - began};
    }
    if (nbd_aio_peek_command_completed(volume_.get()) == 0 &&
        nbd_poll(volume_.get(), kSilenceMilliseconds) <= 0) {
      return workload::nbd_failure("the server does not answer");
    }
    for (std::int64_t done = 0; (done = nbd_aio_peek_command_completed(volume_.get())) > 0;) {
      if (nbd_aio_command_completed(volume_.get(), done) < 0) {
        return workload::nbd_failure("a request failed");
      }
      Request& request = *std::ranges::find(requests_, done, &Request::cookie);
      request.cookie = 0;
      if (!blows.is_write) TRY(check(request));
    }
  }
}

Status Hammer::send(Request& request, bool is_write) {
  auto& [data, offset, cookie] = request;
  if (is_write) {
    workload::fill_write(content_, random_(), workload::WriteId{1}, data);
    for (std::size_t at = 0; at < data.size(); at += kBlock) {
      checksums_[(offset + at) / kBlock] = XXH3_64bits(&data[at], kBlock);
    }
  }
  cookie = is_write ? nbd_aio_pwrite(volume_.get(), data.data(), data.size(), offset, {},
                                     LIBNBD_CMD_FLAG_FUA)
                    : nbd_aio_pread(volume_.get(), data.data(), data.size(), offset, {}, 0);
  if (cookie < 0) return workload::nbd_failure("a request could not be sent");
  return {};
}

Status Hammer::check(const Request& read) const {
  for (std::size_t at = 0; at < read.data.size(); at += kBlock) {
    if (checksums_[(read.offset + at) / kBlock] != XXH3_64bits(&read.data[at], kBlock)) {
      return fail("a read was WRONG at offset {}", read.offset + at);
    }
  }
  return {};
}

}  // namespace tidemark::bench
