#include "os/lane_threads.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <span>

#include "os/cores.h"
#include "os/scheduling.h"

namespace tidemark::os {
namespace {

Status watch(const Descriptor& set, int descriptor, std::uint32_t kinds) {
  epoll_event event{.events = kinds, .data = {.fd = descriptor}};
  if (epoll_ctl(set.get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return {};
  return cannot("watch", "a lane");
}

}  // namespace

LaneThread::LaneThread(Descriptor events, Descriptor bell)
    : events_(std::move(events)), bell_(std::move(bell)), thread_([this] { run(); }) {}

LaneThread::~LaneThread() {
  {
    const auto held = lock();
    is_ending_ = true;
  }
  eventfd_write(bell_.get(), 1);
  thread_.join();
}

std::unique_lock<std::mutex> LaneThread::lock() {
  const std::scoped_lock turn(turnstile_);
  return std::unique_lock(mutex_);
}

Status LaneThread::add(int socket, Reader& reader) {
  const auto held = lock();
  TRY(watch(events_, socket, EPOLLIN));
  readers_.resize(std::max<std::size_t>(readers_.size(), socket + 1));
  readers_[socket] = &reader;
  ++lanes_;
  due_.push_back(socket);
  eventfd_write(bell_.get(), 1);
  return {};
}

void LaneThread::remove(int socket) {
  const auto held = lock();
  epoll_ctl(events_.get(), EPOLL_CTL_DEL, socket, nullptr);
  readers_[socket] = nullptr;
  --lanes_;
}

void LaneThread::run() {
  pthread_setname_np(pthread_self(), "lane");
  schedule_as(env::Priority::kUrgent);
  std::array<epoll_event, 16> ready{};
  std::vector<int> again;
  for (int timeout = -1;;) {
    keep_to_cores_of(env::Priority::kUrgent);
    const int count = epoll_wait(events_.get(), ready.data(), ready.size(), timeout);
    const auto held = lock();
    if (is_ending_) return;
    again.swap(due_);
    for (const epoll_event& event : std::span(ready).first(std::max(count, 0))) {
      if (std::ranges::count(again, int{event.data.fd}) == 0) read(event.data.fd);
    }
    for (const int socket : again) read(socket);
    again.clear();
    timeout = due_.empty() ? -1 : 0;
  }
}

// An event may be for a lane that has gone since. One that has its number then finds nothing.
void LaneThread::read(int socket) {
  if (socket >= std::ssize(readers_) || readers_[socket] == nullptr) return;
  const Reader::Next next = readers_[socket]->read_some();
  if (next == Reader::Next::kAgain) due_.push_back(socket);
  if (next != Reader::Next::kNever) return;
  epoll_ctl(events_.get(), EPOLL_CTL_DEL, socket, nullptr);
  readers_[socket] = nullptr;
}

Result<LaneThread*> LaneThreads::least_busy() {
  const auto least = std::ranges::min_element(threads_, {}, &LaneThread::lanes);
  if (least != threads_.end() && (least->lanes() == 0 || threads_.size() == kMostThreads)) {
    return &*least;
  }
  Descriptor events(epoll_create1(EPOLL_CLOEXEC));
  Descriptor bell(eventfd(0, EFD_CLOEXEC));
  if (!events.is_open() || !bell.is_open()) return cannot("make", "a thread for a lane");
  TRY(watch(events, bell.get(), EPOLLIN | EPOLLET));
  return &threads_.emplace_back(std::move(events), std::move(bell));
}

}  // namespace tidemark::os
