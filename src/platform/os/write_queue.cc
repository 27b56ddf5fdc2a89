#include "os/write_queue.h"

#include <array>
#include <bit>
#include <cerrno>
#include <map>
#include <mutex>

#include "base/check.h"

namespace tidemark::os {
namespace {

constexpr std::size_t kMostInCall = 32;

// Destroying a context takes the kernel tens of milliseconds, so they last as long as the process.
std::mutex idle_mutex;
std::multimap<int, io_context_t> idle_contexts;  // By capacity.

io_context_t take_idle_context(int capacity) {
  const std::scoped_lock lock(idle_mutex);
  const auto idle = idle_contexts.extract(capacity);
  return idle ? idle.mapped() : nullptr;
}

}  // namespace

WriteQueue::WriteQueue(int descriptor, int capacity)
    : descriptor_(descriptor), capacity_(capacity), context_(take_idle_context(capacity)) {
  if (context_ == nullptr) failure_ = -io_setup(capacity, &context_);
}

WriteQueue::~WriteQueue() {
  if (context_ == nullptr) return;
  await(0);
  const std::scoped_lock lock(idle_mutex);
  idle_contexts.emplace(capacity_, context_);
}

void WriteQueue::prepare(iocb& request, const env::Write& write) const {
  io_prep_pwrite(&request, descriptor_, const_cast<char*>(write.data.data()), write.data.size(),
                 static_cast<long long>(write.offset));
  request.data = std::bit_cast<void*>(write.data.size());  // It comes back with the outcome.
}

std::size_t WriteQueue::submit(std::span<iocb*> requests) {
  const int taken = io_submit(context_, std::ssize(requests), requests.data());
  if (taken < 0) failure_ = -taken;
  in_flight_ += std::max(taken, 0);
  return std::max(taken, 0);
}

void WriteQueue::start(std::span<const env::Write> writes) {
  std::array<iocb, kMostInCall> requests{};
  std::array<iocb*, kMostInCall> list{};
  while (!writes.empty() && failure_ == 0) {
    const std::size_t count = std::min(writes.size(), kMostInCall);
    for (std::size_t index = 0; index < count; ++index) {
      list[index] = &requests[index];
      prepare(requests[index], writes[index]);
    }
    writes = writes.subspan(submit(std::span(list).first(count)));
  }
}

void WriteQueue::start_copy(const env::Write& write) {
  if (failure_ != 0) return;
  auto copy = std::make_unique<Copy>();
  const std::span<char> room = copy->data.get(write.data.size());
  iocb* request = &copy->request;
  prepare(*request, {write.offset, {room.data(), write.data.copy(room.data(), room.size())}});
  if (submit({&request, 1}) == 0) return;
  copied_bytes_ += room.size();
  copies_.emplace(request, std::move(copy));
}

void WriteQueue::await(std::size_t most) {
  std::array<io_event, kMostInCall> ends{};
  while (in_flight_ > most) {
    const auto least = static_cast<long>(std::min(in_flight_ - most, ends.size()));
    const int ended = io_getevents(context_, least, ends.size(), ends.data(), nullptr);
    CHECK(ended >= 0 || ended == -EINTR);
    for (const io_event& end : std::span(ends).first(std::max(ended, 0))) {
      --in_flight_;
      if (copies_.erase(end.obj) != 0) copied_bytes_ -= std::bit_cast<std::size_t>(end.data);
      if (failure_ != 0 || end.res == std::bit_cast<std::size_t>(end.data)) continue;
      const auto written = static_cast<long>(end.res);
      failure_ = written < 0 ? static_cast<int>(-written) : EIO;
    }
  }
}

}  // namespace tidemark::os
