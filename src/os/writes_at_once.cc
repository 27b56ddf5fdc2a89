#include "os/writes_at_once.h"

#include <libaio.h>

#include <cerrno>
#include <mutex>
#include <span>
#include <vector>

#include "base/check.h"

namespace tidemark::os {
namespace {

constexpr int kWrites = 2;

// Destroying a context takes the kernel tens of milliseconds, so they last as long as the process.
std::mutex idle_mutex;
std::vector<io_context_t> idle_contexts;

io_context_t take_idle_context() {
  const std::scoped_lock lock(idle_mutex);
  if (idle_contexts.empty()) return nullptr;
  io_context_t context = idle_contexts.back();
  idle_contexts.pop_back();
  return context;
}

int submit_and_wait(io_context_t context, std::span<iocb*> writes) {
  while (!writes.empty()) {
    const int taken = io_submit(context, std::ssize(writes), writes.data());
    if (taken < 0) return -taken;
    std::array<io_event, kWrites> ends{};
    for (int ended = 0; ended < taken;) {
      const int more = io_getevents(context, taken - ended, taken - ended, &ends[ended], nullptr);
      CHECK(more >= 0 || more == -EINTR);
      ended += std::max(more, 0);
    }
    for (const io_event& end : std::span(ends).first(taken)) {
      const auto written = static_cast<long>(end.res);
      if (written < 0) return static_cast<int>(-written);
      if (end.res != end.obj->u.c.nbytes) return EIO;
    }
    writes = writes.subspan(taken);
  }
  return 0;
}

}  // namespace

int write_at_once(int descriptor, std::array<std::uint64_t, 2> offsets, ByteView data) {
  io_context_t context = take_idle_context();
  if (context == nullptr) {
    if (const int outcome = io_setup(kWrites, &context); outcome < 0) return -outcome;
  }
  std::array<iocb, kWrites> writes{};
  std::array<iocb*, kWrites> list{};
  for (int index = 0; index < kWrites; ++index) {
    list[index] = &writes[index];
    io_prep_pwrite(list[index], descriptor, const_cast<char*>(data.data()), data.size(),
                   static_cast<long long>(offsets[index]));
  }
  const int code = submit_and_wait(context, list);
  const std::scoped_lock lock(idle_mutex);
  idle_contexts.push_back(context);
  return code;
}

}  // namespace tidemark::os
