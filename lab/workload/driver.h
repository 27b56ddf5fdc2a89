// One thread of the load: the mail engines of some databases, on one epoll set.
//
// A transaction is a log write and then, once that is acknowledged, a page write. Some go on to a
// transaction on another host, at once or by way of a read. Every write uses up one slot of the
// schedule, but only the first of a chain waits for it: the others are due when their cause ends.
// Page reads have a schedule of their own, and lead to nothing.
// A write that fails is not resent. It stays in the record as unanswered, and its chain ends.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <optional>

#include "workload/database.h"
#include "workload/histogram.h"
#include "workload/known_pages.h"
#include "workload/link.h"
#include "workload/record.h"
#include "workload/schedule.h"
#include "workload/system.h"

namespace tidemark::workload {

// What the threads of a load share.
struct LoadState {
  const LoadOptions& options;
  Exports exports;  // In the record's order. `mutex` guards the URIs.
  std::mutex mutex;
  std::atomic<bool> troubled = false;  // Some volume is unreachable or silent.
  std::atomic<bool> ended = false;
};

struct Tally {
  LoadCounts counts;
  std::string first_error;
  Histogram service;
  Histogram page_reads;
  std::map<std::string, Histogram> by_host;
  std::map<std::string, Outage> outages;
  std::vector<Histogram> by_second;
};

class Driver {
 public:
  // `foreign` are databases of other parts, whose beacons it reads if it can reach them.
  Driver(LoadState& shared, const Manifest& manifest, unsigned stream,
         const std::vector<Database>& own, const std::vector<Database>& foreign);

  Status connect();
  void run(Nanos start, Nanos end);
  Status finish(Manifest& manifest);  // Adds its stream, sizes and cursors.
  const Tally& tally() const { return tally_; }

 private:
  struct Volume;
  struct Engine {
    Database database;
    Volume* log;
    Volume* data;
    Layout layout;
    WriteId last_log = WriteId::kNone;
    Extent last_log_extent = kBeacon;
    bool last_log_acknowledged = false;
    KnownPages pages;  // Kept only for page reads.
  };
  enum class Step { kLog, kPage, kBeacon, kRead, kPageRead };
  struct Request {
    Step step;
    Engine* engine;
    WriteId depends_on;
    Nanos due;

    bool is_write() const { return step != Step::kRead && step != Step::kPageRead; }
  };
  struct Volume {
    Volume(int epoll, std::size_t index) : link(epoll, this), index(index) {}
    Link link;
    std::size_t index;
    Histogram* latency = nullptr;  // Its host's. Null for a volume of another part.
    unsigned in_flight = 0;
    Nanos last_progress{};
    std::optional<Nanos> out_since;  // When the first write that failed was due.
    Nanos failed_at{};
    std::deque<Request> waiting;
  };
  struct Command {
    Driver* driver;
    Volume* volume;
    Request request;
    WriteId id;  // For a read: the write that it must see, if any.
    Extent extent;
    Nanos submitted;
    std::vector<char> buffer;
    bool flushing;
    int error;
  };

  Volume* open_volume(std::size_t index);
  void tend_links(Nanos now);
  void poll(Nanos until);
  void take_replies(Volume& volume, std::uint32_t events);
  void enqueue(const Request& request);
  void pump(Volume& volume);
  void submit(Volume& volume, const Request& request);
  std::int64_t submit_read(Command& command, const Extent& extent, WriteId expected);
  std::int64_t submit_write(Command& command);
  void issued(Command& command, std::int64_t cookie);
  static int on_reply(void* command, int* error);
  void complete_all();
  void complete(Command& command);
  void count_failure(const Command& command);
  void note_failed_write(Volume& volume, const Request& request);
  void end_outage(Volume& volume, Nanos now);
  void count_write(const Command& command, Nanos now);
  WriteId verify_read(const Command& command, WriteId newest_allowed);
  void continue_chain(const Request& done, WriteId cause, Nanos now);
  Engine* pick_engine(const Engine* on_other_host_than = nullptr);
  void note_error(const std::string& message);

  LoadState& shared_;
  const LoadOptions& options_;
  std::uint64_t seed_;
  unsigned stream_;
  StreamWriter record_;
  Random random_;
  os::Descriptor epoll_;
  os::Descriptor timer_;
  Nanos timer_set_for_{};
  Nanos next_tending_{};
  Nanos start_{};
  bool draining_ = false;
  std::optional<Schedule> schedule_;

  std::deque<Command> commands_;  // Outlives the links, which hold pointers into it.
  std::vector<Command*> idle_;
  std::deque<Command*> replied_;
  std::size_t waiting_ = 0;
  std::map<std::size_t, Volume> volumes_;
  std::vector<Engine> engines_;
  std::vector<Engine> foreign_;
  std::discrete_distribution<std::size_t> busy_;
  Tally tally_;
};

}  // namespace tidemark::workload
