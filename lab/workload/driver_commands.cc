// The Driver's transactions: what each step sends, and what follows its reply.
#include <libnbd.h>

#include <cstring>

#include "workload/driver.h"

namespace tidemark::workload {
namespace {

constexpr double kBeaconShare = 0.02;  // Of page writes, when there are other parts to read them.
constexpr int kTriesForOtherHost = 4;

}  // namespace

void Driver::submit(Volume& volume, const Request& request) {
  const Engine& engine = *request.engine;
  const auto page = request.step == Step::kPageRead ? engine.pages.pick(random_) : std::nullopt;
  if (request.step == Step::kPageRead && !page) return;
  if (idle_.empty()) idle_.push_back(&commands_.emplace_back(this));
  Command& command = *idle_.back();
  idle_.pop_back();
  command.volume = &volume;
  command.request = request;
  command.flushing = false;
  command.submitted = boot_time();
  if (volume.in_flight++ == 0) volume.last_progress = command.submitted;
  if (request.is_write()) return issued(command, submit_write(command));
  if (page) return issued(command, submit_read(command, page->extent, page->newest));
  // The newest log write, even one still in flight, or the beacon of another part's database.
  issued(command, submit_read(command, engine.last_log_extent,
                              engine.last_log_acknowledged ? engine.last_log : WriteId::kNone));
}

std::int64_t Driver::submit_read(Command& command, const Extent& extent, WriteId expected) {
  command.id = expected;
  command.extent = extent;
  command.buffer.resize(extent.sectors * kSector);
  return nbd_aio_pread(command.volume->link.handle(), command.buffer.data(), command.buffer.size(),
                       extent.sector * kSector, {on_reply, &command}, 0);
}

std::int64_t Driver::submit_write(Command& command) {
  Engine& engine = *command.request.engine;
  command.id = record_.next_id();
  WriteKind kind = WriteKind::kBeacon;
  Extent extent = kBeacon;
  if (command.request.step == Step::kLog) {
    kind = WriteKind::kLog;
    // Two writes to one sector are never in flight together.
    extent = engine.last_log_extent = engine.layout.next_log(
        random_, options_.mix.rewrites_log_tail && engine.last_log_acknowledged);
    engine.last_log = command.id;
    engine.last_log_acknowledged = false;
  } else if (command.request.step == Step::kPage && chance(random_, options_.zeroing_share)) {
    kind = chance(random_, 0.5) ? WriteKind::kTrim : WriteKind::kWriteZeroes;
    extent = engine.layout.used_page(random_);
  } else if (command.request.step == Step::kPage) {
    kind = WriteKind::kPage;
    extent = engine.layout.next_page(random_);
    if (options_.page_reads > 0) engine.pages.on_submit(extent, command.id);
  }
  command.extent = extent;
  const Write write{.submitted = command.submitted,
                    .acknowledged = kNever,
                    .depends_on = command.request.depends_on,
                    .volume = command.volume->index,
                    .sector = extent.sector,
                    .sectors_high = extent.sectors / 256,
                    .sectors_low = extent.sectors % 256,
                    .kind = kind};
  record_.add(write);

  const bool fua = options_.durability == Durability::kFua ||
                   (options_.durability == Durability::kLogFua && kind == WriteKind::kLog);
  const std::uint32_t flags = fua ? LIBNBD_CMD_FLAG_FUA : 0;
  const std::size_t length = extent.sectors * kSector;
  const std::uint64_t offset = extent.sector * kSector;
  const nbd_completion_callback callback{on_reply, &command};
  nbd_handle* nbd = command.volume->link.handle();
  command.buffer.resize(write.zeroes() ? 0 : length);
  if (kind == WriteKind::kTrim) return nbd_aio_trim(nbd, length, offset, callback, flags);
  if (kind == WriteKind::kWriteZeroes) return nbd_aio_zero(nbd, length, offset, callback, flags);
  fill_write(options_.content, seed_, command.id, command.buffer);
  return nbd_aio_pwrite(nbd, command.buffer.data(), length, offset, callback, flags);
}

void Driver::issued(Command& command, std::int64_t cookie) {
  Link& link = command.volume->link;
  if (cookie < 0) {  // libnbd refused it, and will not call back.
    note_error(nbd_failure(link.uri()).error().message);
    int error = EINVAL;
    on_reply(&command, &error);
  }
  if (link.state() != Link::State::kUp) return;
  link.refresh();
  if (link.state() != Link::State::kUp) ++tally_.counts.disconnects;
}

// libnbd holds the handle's lock here, so the work waits for complete_all.
int Driver::on_reply(void* command, int* error) {
  auto* replied = static_cast<Command*>(command);
  replied->error = *error;
  replied->driver->replied_.push_back(replied);
  return 1;
}

void Driver::complete_all() {
  while (!replied_.empty()) {
    Command* command = replied_.front();
    replied_.pop_front();
    complete(*command);
  }
}

void Driver::complete(Command& command) {
  const Nanos now = boot_time();
  const Request request = command.request;
  Volume& volume = *command.volume;
  const bool succeeded = command.error == 0;
  WriteId cause = command.id;
  if (request.is_write() && !command.flushing) {
    record_.settle(command.id, succeeded ? now : kNever);
    if (!succeeded) {
      note_failed_write(volume, request);
    } else {
      if (command.submitted > volume.failed_at) end_outage(volume, now);
      ++tally_.counts.acknowledged;
      if (options_.is_measured(now)) ++tally_.counts.acknowledged_in_window;
      if (request.step == Step::kPage && options_.page_reads > 0) {
        request.engine->pages.on_acknowledged(command.extent);
      }
      tally_.counts.bytes += command.buffer.size();
      if (request.engine->last_log == command.id) request.engine->last_log_acknowledged = true;
    }
    const bool is_checkpoint = request.step == Step::kPage && options_.mix.flush_share > 0 &&
                               chance(random_, options_.mix.flush_share);
    if (succeeded && (options_.durability == Durability::kFlush || is_checkpoint)) {
      command.flushing = true;
      return issued(command, nbd_aio_flush(volume.link.handle(), {on_reply, &command}, 0));
    }
  }
  if (!succeeded) {
    count_failure(command);
  } else if (request.step == Step::kRead) {
    cause = verify_read(command, record_.next_id());
  } else if (request.step == Step::kPageRead) {
    verify_read(command, request.engine->pages.newest_at(command.extent));
    if (options_.is_measured(request.due)) tally_.page_reads.record(now - request.due);
  } else {
    count_write(command, now);
  }
  command.volume = nullptr;
  idle_.push_back(&command);
  --volume.in_flight;
  volume.last_progress = now;
  pump(volume);
  // Each write takes a slot of the schedule. After a pause, the overdue ones may have taken all.
  if (succeeded && !draining_ && schedule_->due() != kNever) continue_chain(request, cause, now);
}

void Driver::count_failure(const Command& command) {
  Link& link = command.volume->link;
  if (link.state() == Link::State::kUp) {
    ++tally_.counts.errors;
    note_error(fmt::format("{}: {}", link.uri(), std::strerror(command.error)));
    if (command.error == ESHUTDOWN) link.sever();  // The server waits for its clients to leave.
  } else if (command.request.is_write() && !command.flushing) {
    ++tally_.counts.unanswered;
  }
}

void Driver::count_write(const Command& command, Nanos now) {
  const Nanos due = command.request.due;
  if (!options_.is_measured(due)) return;
  const auto second = static_cast<std::size_t>((due - start_) / 1s);
  if (second >= tally_.by_second.size()) tally_.by_second.resize(second + 1);
  tally_.by_second[second].record(now - due);
  command.volume->latency->record(now - due);
  tally_.service.record(now - command.submitted);
}

// Returns the write that the read saw. A read that raced with a write may show anything.
WriteId Driver::verify_read(const Command& command, WriteId newest_allowed) {
  ++tally_.counts.reads;
  WriteId seen = WriteId::kNone;
  for (std::size_t sector = 0; sector < command.buffer.size() / kSector; ++sector) {
    const auto origin = identify_sector(seed_, &command.buffer[sector * kSector]);
    if (origin) seen = std::max(seen, origin->write);
    const bool right =
        origin && (origin->write == command.id
                       ? origin->sector == sector
                       : origin->write > command.id && origin->write <= newest_allowed);
    if (command.id != WriteId::kNone && !right) {
      ++tally_.counts.wrong_reads;
      note_error(fmt::format("a read of {} did not return acknowledged write {:x}",
                             command.volume->link.uri(), static_cast<std::uint64_t>(command.id)));
      return WriteId::kNone;
    }
  }
  if (seen != WriteId::kNone && command.volume->latency == nullptr) {
    ++tally_.counts.cross_part_dependencies;
  }
  return seen;
}

void Driver::continue_chain(const Request& done, WriteId cause, Nanos now) {
  const double page_share = options_.mix.page_share;
  if (done.step == Step::kLog && (page_share == 1 || chance(random_, page_share))) {
    return enqueue({Step::kPage, done.engine, cause, now});
  }
  if (done.step == Step::kRead) return enqueue({Step::kLog, pick_engine(done.engine), cause, now});
  if (done.step == Step::kBeacon || done.step == Step::kPageRead) return;
  if (options_.part.count > 1 && chance(random_, kBeaconShare)) {
    return enqueue({Step::kBeacon, done.engine, cause, now});
  }
  if (!chance(random_, options_.chain_share)) return;
  if (!chance(random_, options_.read_share)) {
    return enqueue({Step::kLog, pick_engine(done.engine), cause, now});
  }
  const bool abroad = !foreign_.empty() && chance(random_, 0.5);
  Engine* source = abroad ? &foreign_[random_() % foreign_.size()] : pick_engine();
  enqueue({Step::kRead, source, WriteId::kNone, now});
}

Driver::Engine* Driver::pick_engine(const Engine* on_other_host_than) {
  for (int tries = 1;; ++tries) {
    Engine* engine = &engines_[busy_(random_)];
    if (on_other_host_than == nullptr || tries == kTriesForOtherHost ||
        engine->log->latency != on_other_host_than->log->latency) {
      return engine;
    }
  }
}

void Driver::note_error(const std::string& message) {
  if (tally_.first_error.empty()) tally_.first_error = message;
}

}  // namespace tidemark::workload
