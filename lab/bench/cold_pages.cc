#include "bench/cold_pages.h"

#include <libnbd.h>
#include <poll.h>

#include <cstring>

#include "lab/scratch.h"
#include "workload/system.h"

namespace tidemark::bench {
namespace {

constexpr std::uint64_t kFlatOutDepth = 128;
constexpr std::uint64_t kMostInFlight = 1024;
constexpr std::uint64_t kPrime = 2654435761;

std::uint64_t mix(std::uint64_t word) {
  word = (word ^ word >> 31) * 0x9e3779b97f4a7c15;
  word = (word ^ word >> 29) * 0xd6e8feb86659fd93;
  return word ^ word >> 32;
}

// Cheap enough that one thread outruns every server.
Bytes page_of(std::uint64_t write) {
  Bytes page(ColdPages::kPageBytes, '\0');
  for (std::uint64_t at = 0, seed = mix(write + 1); at < page.size(); at += sizeof at) {
    const std::uint64_t word = mix(seed + at);
    std::memcpy(&page[at], &word, sizeof word);
  }
  return page;
}

}  // namespace

struct ColdPages::Request {
  ColdPages& pages;
  std::uint64_t number;
  bool is_read;
  Nanos due;
  Bytes data;
};

Status ColdPages::connect(const workload::Exports& exports) {
  volumes_.clear();
  for (const workload::Export& one : exports) {
    nbd_handle* volume = volumes_.emplace_back(workload::make_nbd_handle()).get();
    if (nbd_connect_uri(volume, one.uri.c_str()) < 0) return workload::nbd_failure(one.uri);
    volume_bytes_ = nbd_get_size(volume);
  }
  const std::uint64_t each = places_ / std::max<std::uint64_t>(volumes_.size(), 1);
  places_ = each * volumes_.size();
  if (places_ < 2 * kMostInFlight || each * kPageBytes > volume_bytes_) {
    return fail("--places must be over {}, and fit in the volumes", 2 * kMostInFlight);
  }
  return {};
}

Status ColdPages::send(std::uint64_t number, bool is_read, Nanos due) {
  const std::uint64_t volume = number % volumes_.size();
  const std::uint64_t each = places_ / volumes_.size();
  const std::uint64_t place = number / volumes_.size() % each * kPrime % each;
  const std::uint64_t slots = volume_bytes_ / kPageBytes / each;
  const std::uint64_t offset = (place * slots + mix(number % places_ + 1) % slots) * kPageBytes;

  auto* request =
      new Request{*this, number, is_read, due, is_read ? Bytes(kPageBytes, '\0') : page_of(number)};
  const nbd_completion_callback reply{
      .callback =
          [](void* sent, int* error) {  // NOLINT(readability-non-const-parameter)
            static_cast<Request*>(sent)->pages.on_reply(*static_cast<Request*>(sent), *error);
            return 1;
          },
      .user_data = request,
      .free = [](void* sent) { delete static_cast<Request*>(sent); }};
  ++in_flight_;
  nbd_handle* handle = volumes_[volume].get();
  char* data = request->data.data();
  const std::int64_t cookie =
      is_read ? nbd_aio_pread(handle, data, kPageBytes, offset, reply, 0)
              : nbd_aio_pwrite(handle, data, kPageBytes, offset, reply, LIBNBD_CMD_FLAG_FUA);
  if (cookie < 0) return workload::nbd_failure("a request could not be sent");
  return {};
}

void ColdPages::on_reply(const Request& request, int error) {
  --in_flight_;
  latencies_.record(workload::boot_time() - request.due);
  if (error != 0) {
    failure_ = fail("a request failed with error {}", error);
  } else if (request.is_read && request.data != page_of(request.number)) {
    failure_ = fail("the image is WRONG: it lacks write {}", request.number);
  }
}

Status ColdPages::await_replies(Nanos longest) {
  std::vector<pollfd> sockets;
  for (const auto& volume : volumes_) {
    const bool has_more = (nbd_aio_get_direction(volume.get()) & LIBNBD_AIO_DIRECTION_WRITE) != 0;
    sockets.push_back(
        {nbd_aio_get_fd(volume.get()), has_more ? short{POLLIN | POLLOUT} : short{POLLIN}});
  }
  const timespec time{.tv_nsec = std::clamp<Nanos>(longest, 0ns, 50ms).count()};
  ::ppoll(sockets.data(), sockets.size(), &time, nullptr);
  for (std::size_t index = 0; index < sockets.size(); ++index) {
    if (sockets[index].revents == 0) continue;
    const auto notify =
        sockets[index].revents == POLLOUT ? nbd_aio_notify_write : nbd_aio_notify_read;
    if (notify(volumes_[index].get()) < 0) return workload::nbd_failure("a connection broke");
  }
  return lab::is_interrupted() ? fail("interrupted") : failure_;
}

Result<ColdPages::Tally> ColdPages::run(const Plan& plan) {
  latencies_ = {};
  const bool is_paced = plan.rate > 0;
  const std::uint64_t depth = is_paced ? kMostInFlight : kFlatOutDepth;
  const std::uint64_t first = plan.is_read ? written_ - places_ : written_;
  const Nanos began = workload::boot_time();
  std::uint64_t sent = 0;
  const auto due = [&](Nanos now) {
    return is_paced ? began + Nanos(std::llround(static_cast<double>(sent) * 1e9 / plan.rate))
                    : now;
  };
  while (true) {
    const Nanos now = workload::boot_time();
    const auto has_more = [&] { return sent < plan.count && now < began + plan.time; };
    if (!has_more() && in_flight_ == 0) break;
    for (; has_more() && in_flight_ < depth && due(now) <= now; ++sent) {
      TRY(send(first + sent, plan.is_read, due(now)));
    }
    TRY(await_replies(has_more() && in_flight_ < depth ? due(now) - now : Nanos::max()));
  }
  if (!plan.is_read) written_ += sent;
  return Tally{sent, workload::boot_time() - began, latencies_.summary()};
}

}  // namespace tidemark::bench
