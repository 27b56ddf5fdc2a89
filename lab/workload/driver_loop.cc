// The Driver's life: its connections, its clock and its queues.
#include <libnbd.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <array>

#include "workload/driver.h"

namespace tidemark::workload {
namespace {

constexpr Nanos kTendingPeriod = 50ms;
constexpr Nanos kConnectTimeout = 30s;
constexpr Nanos kSilence = 1s;
constexpr std::size_t kMostWaiting = 1'000'000;  // On one thread. Further writes count as unsent.
constexpr int kBatch = 64;  // Arrivals between two looks at the replies, when behind.

}  // namespace

Driver::Driver(LoadState& shared, const Manifest& manifest, unsigned stream,
               const std::vector<Database>& own, const std::vector<Database>& foreign)
    : shared_(shared),
      options_(shared.options),
      seed_(manifest.seed),
      stream_(stream),
      record_(manifest.stream_path(options_.record, stream),
              first_write_id(manifest.run, manifest.part, stream)),
      random_(seed_ ^ static_cast<std::uint64_t>(record_.next_id())),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)) {
  std::vector<double> weights;
  for (const Database& database : own) {
    const Engine& engine = engines_.emplace_back(database, open_volume(database.log_volume),
                                                 open_volume(database.data_volume));
    for (Volume* volume : {engine.log, engine.data}) {
      volume->latency = &tally_.by_host[shared_.exports[volume->index].host];
    }
    weights.push_back(database.weight);
  }
  busy_ = {weights.begin(), weights.end()};
  for (const Database& database : foreign) {
    foreign_.emplace_back(database, open_volume(database.log_volume));
  }
}

Driver::Volume* Driver::open_volume(std::size_t index) {
  return &volumes_.try_emplace(index, epoll_.get(), index).first->second;
}

Status Driver::connect() {
  epoll_event tick{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, timer_.get(), &tick) != 0) {
    return os::cannot("set up", "epoll");
  }
  const Nanos deadline = boot_time() + kConnectTimeout;
  for (const auto& [index, volume] : volumes_) {
    if (volume.latency == nullptr) continue;
    const std::string& name = shared_.exports[index].volume;
    if (volume.link.uri().empty()) tend_links(boot_time());
    while (volume.link.state() == Link::State::kConnecting && boot_time() < deadline &&
           !shared_.ended) {
      poll(boot_time() + kTendingPeriod);
    }
    if (volume.link.state() != Link::State::kUp) {
      return fail("cannot reach volume {}: {}", name, volume.link.last_error());
    }
    if (volume.link.size() < kLeastVolumeSize) return fail("volume {} is under 1 MiB", name);
  }
  for (Engine& engine : engines_) {
    const std::int64_t most = nbd_get_block_size(engine.data->link.handle(), LIBNBD_SIZE_MAXIMUM);
    engine.layout = Layout(engine.database, engine.log->link.size(), engine.data->link.size(),
                           options_, most > 0 ? most : UINT64_MAX);
  }
  return {};
}

void Driver::run(Nanos start, Nanos end) {
  double share = 0;
  for (const Engine& engine : engines_) share += engine.database.weight;
  start_ = start;
  schedule_.emplace(options_.phases, options_.mix.is_bursty, share, start, random_());
  Schedule reads(options_.phases, options_.mix.is_bursty, share * options_.page_reads, start,
                 ~seed_ + stream_);
  for (Nanos now = boot_time(); !shared_.ended; now = boot_time()) {
    // A thread that cannot keep up gets as long to catch up as a server does.
    if (now >= end + (schedule_->due() == kNever ? 0ns : options_.drain_timeout)) break;
    if (now >= next_tending_) tend_links(now);
    for (int i = 0; i < kBatch && schedule_->due() <= now; ++i) {
      enqueue({Step::kLog, pick_engine(), WriteId::kNone, schedule_->due()});
    }
    for (int i = 0; i < kBatch && reads.due() <= now; ++i, reads.advance()) {
      enqueue({Step::kPageRead, pick_engine(), WriteId::kNone, reads.due()});
    }
    poll(std::min({schedule_->due(), reads.due(), next_tending_}));
  }
  for (; !shared_.ended && schedule_->due() != kNever; schedule_->advance()) ++tally_.counts.unsent;

  draining_ = true;
  const Nanos deadline = boot_time() + options_.drain_timeout;
  while (idle_.size() < commands_.size() && boot_time() < deadline) poll(deadline);
  for (auto& [index, volume] : volumes_) end_outage(volume, boot_time());
}

Status Driver::finish(Manifest& manifest) {
  tally_.counts.unsent += waiting_;
  for (const Command& command : commands_) {
    const bool open = command.volume != nullptr && command.request.is_write();
    if (open && !command.flushing) ++tally_.counts.unanswered;
  }
  for (const Engine& engine : engines_) {
    tally_.counts.wraps += engine.layout.wraps();
    manifest.cursors[engine.database.name] = engine.layout.cursors();
    for (const Volume* volume : {engine.log, engine.data}) {
      manifest.sizes[manifest.volumes[volume->index]] = volume->link.size();
    }
  }
  const auto summary = record_.finish();
  TRY(summary);
  manifest.streams.at(stream_) = *summary;
  return {};
}

void Driver::tend_links(Nanos now) {
  next_tending_ = now + kTendingPeriod;
  for (auto& [index, volume] : volumes_) {
    Link& link = volume.link;
    const bool silent = volume.in_flight > 0 && now - volume.last_progress > kSilence;
    if (link.state() == Link::State::kUp && !silent && !volume.out_since) continue;
    if (!link.uri().empty() && volume.latency != nullptr) shared_.troubled = true;
    std::unique_lock lock(shared_.mutex);
    std::string uri = shared_.exports[index].uri;
    lock.unlock();
    // Over TCP, reading under the plain name would end the connection of the part that writes.
    if (volume.latency == nullptr && uri.starts_with("nbd://")) uri += "@read-only";
    if (link.state() == Link::State::kDown) {
      link.connect(uri);
    } else if (uri != link.uri()) {
      link.sever();
    }
  }
}

void Driver::poll(Nanos until) {
  const bool wait = replied_.empty() && until > boot_time();
  if (wait && until != timer_set_for_) {
    timer_set_for_ = until;
    const itimerspec when{.it_value = {until / 1s, (until % 1s).count()}};
    timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &when, nullptr);
  }
  std::array<epoll_event, 128> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), wait ? -1 : 0);
  for (int i = 0; i < count; ++i) {
    auto* volume = static_cast<Volume*>(events[i].data.ptr);
    if (volume == nullptr) continue;
    const bool was_up = volume->link.state() == Link::State::kUp;
    take_replies(*volume, events[i].events);
    if (was_up && volume->link.state() != Link::State::kUp) ++tally_.counts.disconnects;
    complete_all();
  }
  complete_all();
}

// libnbd reads one reply a call. A thread that is behind sends many requests between two polls, so
// with one call for each, a busy volume's answers would pile up unread.
void Driver::take_replies(Volume& volume, std::uint32_t events) {
  const std::size_t before = replied_.size();
  volume.link.on_events(events);
  for (std::size_t calls = 1;
       calls < volume.in_flight && replied_.size() == before + calls && volume.link.has_input();
       ++calls) {
    volume.link.on_events(EPOLLIN);
  }
}

void Driver::enqueue(const Request& request) {
  if (request.is_write()) schedule_->advance();
  const bool is_of_page = request.step == Step::kPage || request.step == Step::kPageRead;
  Volume& volume = is_of_page ? *request.engine->data : *request.engine->log;
  if (waiting_ >= kMostWaiting && volume.in_flight >= options_.most_in_flight) {
    ++tally_.counts.unsent;
    return;
  }
  volume.waiting.push_back(request);
  ++waiting_;
  pump(volume);
}

void Driver::pump(Volume& volume) {
  while (!volume.waiting.empty() && volume.in_flight < options_.most_in_flight) {
    const Request request = volume.waiting.front();
    volume.waiting.pop_front();
    --waiting_;
    if (volume.link.state() == Link::State::kUp) {
      submit(volume, request);
    } else if (request.is_write()) {
      ++tally_.counts.unsent;
      note_failed_write(volume, request);
    }
  }
}

void Driver::note_failed_write(Volume& volume, const Request& request) {
  ++tally_.outages[shared_.exports[volume.index].host].failed_writes;
  volume.out_since = std::min(volume.out_since.value_or(request.due), request.due);
  volume.failed_at = boot_time();
}

void Driver::end_outage(Volume& volume, Nanos now) {
  if (!volume.out_since) return;
  Nanos& longest = tally_.outages[shared_.exports[volume.index].host].longest;
  longest = std::max(longest, now - *std::exchange(volume.out_since, std::nullopt));
}

}  // namespace tidemark::workload
