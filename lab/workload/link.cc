#include "workload/link.h"

#include <libnbd.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/check.h"

namespace tidemark::workload {

NbdHandle make_nbd_handle() {
  NbdHandle handle(nbd_create(), nbd_close);
  CHECK(handle != nullptr);
  nbd_set_pread_initialize(handle.get(), false);
  return handle;
}

std::unexpected<Error> nbd_failure(const std::string& what) {
  const char* message = nbd_get_error();
  return fail("{}: {}", what, message != nullptr ? message : "the connection was closed");
}

bool await_command(nbd_handle* handle, std::int64_t cookie) {
  int done = 0;
  while ((done = nbd_aio_command_completed(handle, cookie)) == 0 && nbd_poll(handle, -1) >= 0) {
  }
  return done == 1;
}

void Link::connect(const std::string& uri) {
  uri_ = uri;
  handle_ = make_nbd_handle();
  state_ = State::kConnecting;
  last_error_ = uri + ": no answer";
  if (nbd_aio_connect_uri(handle(), uri.c_str()) < 0) {
    note_error();
    state_ = State::kDown;
    return;
  }
  refresh();
}

void Link::on_events(std::uint32_t events) {
  if (state_ == State::kDown) return;
  const bool broken = (events & (EPOLLHUP | EPOLLERR)) != 0;
  const bool readable = (interest_ & EPOLLIN) != 0 && (broken || (events & EPOLLIN) != 0);
  if ((readable ? nbd_aio_notify_read(handle()) : nbd_aio_notify_write(handle())) < 0) note_error();
  refresh();
}

bool Link::has_input() const {
  int bytes = 0;
  return state_ == State::kUp && (interest_ & EPOLLIN) != 0 &&
         ioctl(nbd_aio_get_fd(handle()), FIONREAD, &bytes) == 0 && bytes > 0;
}

void Link::refresh() {
  const unsigned direction = nbd_aio_get_direction(handle());
  if (direction == 0) {  // libnbd has closed the socket, which also took it out of the epoll set.
    state_ = State::kDown;
    return;
  }
  const std::uint32_t interest = ((direction & LIBNBD_AIO_DIRECTION_READ) != 0 ? EPOLLIN : 0U) |
                                 ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0 ? EPOLLOUT : 0U);
  if (state_ == State::kUp && interest == interest_) return;
  interest_ = interest;
  epoll_event event{.events = interest, .data = {.ptr = tag_}};
  const int fd = nbd_aio_get_fd(handle());  // While connecting, each address has a new socket.
  if (epoll_ctl(epoll_, EPOLL_CTL_MOD, fd, &event) != 0) {
    CHECK(epoll_ctl(epoll_, EPOLL_CTL_ADD, fd, &event) == 0);
  }
  if (state_ == State::kConnecting && nbd_aio_is_ready(handle()) == 1) {
    state_ = State::kUp;
    size_ = nbd_get_size(handle());
  }
}

void Link::sever() {
  if (state_ != State::kDown) shutdown(nbd_aio_get_fd(handle()), SHUT_RDWR);
}

void Link::note_error() { last_error_ = nbd_failure(uri_).error().message; }

}  // namespace tidemark::workload
