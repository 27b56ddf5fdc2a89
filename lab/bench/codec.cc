// codec: traces through both ends of the link's codec, in one process and with no lab. The bytes
// and the reads that it counts do not depend on the machine.
#include "ship/codec.h"

#include <ctime>

#include "bench/memory_volumes.h"
#include "bench/scenario.h"
#include "bench/trace.h"
#include "dedup/finder.h"
#include "dedup/window.h"
#include "lab/commands.h"
#include "ship/batch.h"
#include "workload/choices.h"
#include "workload/content.h"

namespace tidemark::bench {
namespace {

constexpr std::uint64_t kBatchBytes = 167'000;  // 25 ms of one host's share of the peak.
constexpr std::uint64_t kWindowBytes = dedup::window_bytes(kGiB);
constexpr int kZstdLevel = 1;
constexpr double kHosts = 60;
constexpr double kHostsLinkBytesPerSecond = 300e6 / kHosts;
constexpr double kLongestQueueSeconds = 0.9;  // A lag of 1 s, less the round trip and the commit.

struct Batch {
  std::vector<backlog::Piece> pieces;
  Bytes data;
};

struct Sizes {
  double written = 0;
  double sent = 0;
};

// By a model: the batches come at an even rate of writing, and queue for one host's share of the
// link. Real hosts lend each other what they do not use, and so do better.
double highest_rate(std::span<const Sizes> batches) {
  double fits = 0;
  double too_fast = 1000 * kHostsLinkBytesPerSecond;
  while (too_fast - fits > 1000) {
    const double rate = (fits + too_fast) / 2;
    double queue_seconds = 0;
    const bool keeps_up = std::ranges::all_of(batches, [&](const Sizes& batch) {
      queue_seconds = std::max(0.0, queue_seconds - batch.written / rate) +
                      batch.sent / kHostsLinkBytesPerSecond;
      return queue_seconds < kLongestQueueSeconds;
    });
    (keeps_up ? fits : too_fast) = rate;
  }
  return fits;
}

// Gives what `work` returns, and adds its processor time to `seconds`.
auto timed(double& seconds, auto work) {
  const std::clock_t began = std::clock();
  auto result = work();
  seconds += static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
  return result;
}

class Channel {
 public:
  Channel(dedup::Reach reach, std::set<VolumeId> volumes) : reach_(reach) {
    finder_.begin_channel(std::move(volumes), 1);
  }

  Status carry(const Batch& batch, MemoryVolumes& standby) {
    ship::proto::Batch head;
    for (const backlog::Piece& piece : batch.pieces) ship::add_piece(head, piece);
    Bytes body = batch.data;
    const auto references =
        timed(counts_.searching, [&] { return finder_.take_out(batch.pieces, body, reach_); });
    const std::uint64_t sent_bytes = body.size();
    const bool is_compressed =
        timed(counts_.compressing, [&] { return compressor_.compress(body, kZstdLevel); });
    if (references) *head.mutable_references() = *references;
    counts_.batches.push_back({static_cast<double>(batch.data.size()),
                               static_cast<double>(head.ByteSizeLong() + body.size())});
    counts_.written += counts_.batches.back().written;
    counts_.sent += counts_.batches.back().sent;
    const auto data = timed(counts_.unpacking, [&]() -> Result<Bytes> {
      auto sent = is_compressed ? decompressor_.decompress(body, sent_bytes) : body;
      return sent && references ? assemble(batch, *references, *sent, standby) : sent;
    });
    TRY(data);
    if (*data != batch.data) return fail("a batch came out different");
    return {};
  }

  void start_counting() { counts_ = {}; }
  double sent_bytes() const { return counts_.sent; }

  Figures figures() const {
    const double megabytes = counts_.written / 1e6;
    return {{"written_bytes", counts_.written},
            {"sent_of_written_share", ratio(counts_.sent, counts_.written)},
            {"highest_of_60_hosts_bytes_per_second", kHosts * highest_rate(counts_.batches)},
            {"standby_reads_for_each_MB", ratio(counts_.reads, megabytes)},
            {"standby_read_of_written_share", ratio(counts_.read, counts_.written)},
            {"searching_a_MB_seconds", ratio(counts_.searching, megabytes)},
            {"compressing_a_MB_seconds", ratio(counts_.compressing, megabytes)},
            {"unpacking_a_MB_seconds", ratio(counts_.unpacking, megabytes)}};
  }

 private:
  Result<Bytes> assemble(const Batch& batch, const dedup::proto::References& references,
                         ByteView sent, MemoryVolumes& standby) {
    auto assembly = window_.admit(batch.pieces, references);
    for (std::size_t i = 0; i < assembly.reads().size(); ++i) {
      assembly.supply(i, standby.read(assembly.reads()[i]));
      ++counts_.reads;
      counts_.read += static_cast<double>(assembly.reads()[i].length);
    }
    return assembly.run(sent);
  }

  dedup::Reach reach_;
  dedup::Finder finder_{kWindowBytes};
  ship::Compressor compressor_;
  ship::Decompressor decompressor_;
  dedup::Window window_{kWindowBytes};
  struct {
    std::vector<Sizes> batches;
    double written = 0, sent = 0, reads = 0, read = 0;
    double searching = 0, compressing = 0, unpacking = 0;
  } counts_;
};

// One shard, on a channel of each reach.
class Comparison {
 public:
  explicit Comparison(std::size_t databases) {
    std::set<VolumeId> volumes;
    for (std::uint32_t i = 0; i < 2 * databases; ++i)
      volumes.insert(volume_id(Trace::volume_name(i / 2, i % 2)));
    for (const auto reach : {dedup::Reach::kNothing, dedup::Reach::kWindow, dedup::Reach::kVolumes})
      channels_.emplace_back(reach, volumes);
  }

  Status add(std::size_t database, const Trace::Change& change) {
    const VolumeId volume = volume_id(Trace::volume_name(database, change.volume));
    if (change.data.empty())
      batch_.pieces.push_back({{volume, change.offset, change.length}, true});
    for (std::uint64_t at = 0; at < change.data.size(); at += ship::kMaxBatchBytes) {
      const ByteView part = ByteView(change.data).substr(at, ship::kMaxBatchBytes);
      if (batch_.data.size() + part.size() > kBatchBytes) TRY(flush());
      batch_.pieces.push_back({{volume, change.offset + at, part.size()}});
      batch_.data += part;
    }
    return {};
  }

  void start_counting() {
    for (Channel& channel : channels_) channel.start_counting();
  }

  Result<Figures> finish() {
    TRY(flush());
    const auto against_zstd = [&](const Channel& channel) {
      Figures figures = channel.figures();
      figures["sent_of_zstd_alone_share"] = ratio(channel.sent_bytes(), channels_[0].sent_bytes());
      return figures;
    };
    return Figures{{"zstd_alone", channels_[0].figures()},
                   {"window_alone", against_zstd(channels_[1])},
                   {"default", against_zstd(channels_[2])}};
  }

 private:
  Status flush() {
    for (Channel& channel : channels_) TRY(channel.carry(batch_, standby_));
    ByteView rest = batch_.data;
    for (const backlog::Piece& piece : batch_.pieces) {
      const ByteView data = rest.substr(0, piece.is_zero ? 0 : piece.extent.length);
      standby_.write(piece.extent, data);
      rest.remove_prefix(data.size());
    }
    batch_ = {};
    return {};
  }

  std::deque<Channel> channels_;
  MemoryVolumes standby_;
  Batch batch_;
};

// The databases write equally fast, until the first trace ends.
Result<Figures> run_traces(const std::vector<std::string>& paths) {
  std::vector<Trace> traces;
  for (const std::string& path : paths) {
    auto trace = Trace::open(path);
    TRY(trace);
    traces.push_back(std::move(*trace));
  }
  Comparison comparison(traces.size());
  std::vector<std::uint64_t> written(traces.size());
  for (bool is_counting = false;;) {
    const auto next = static_cast<std::size_t>(std::ranges::min_element(written) - written.begin());
    const auto change = traces[next].next();
    TRY(change);
    if (!*change) return comparison.finish();
    if (!is_counting && std::ranges::all_of(traces, &Trace::is_measured)) {
      is_counting = true;
      comparison.start_counting();
    }
    written[next] += (*change)->data.size();
    TRY(comparison.add(next, **change));
  }
}

Result<Figures> run_load(workload::Content content) {
  constexpr std::uint64_t kWrites = 200'000;
  constexpr std::uint64_t kWriteBytes = 5 * workload::kSector;
  Comparison comparison(1);
  for (std::uint64_t i = 1; i <= kWrites; ++i) {
    Trace::Change change{0, i * kWriteBytes % (64 * kMiB), kWriteBytes, Bytes(kWriteBytes, '\0')};
    workload::fill_write(content, 1, workload::WriteId{i}, change.data);
    TRY(comparison.add(0, change));
  }
  return comparison.finish();
}

}  // namespace

void add_codec(CLI::App& bench) {
  struct Options {
    std::vector<std::string> traces;
    workload::Content content = workload::Content::kMail;
    bool as_json = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *lab::add_command(
      bench, "codec", "Bytes, reads and processor time of the link's codec alone", [=]() -> Status {
        const auto figures =
            options->traces.empty() ? run_load(options->content) : run_traces(options->traces);
        TRY(figures);
        fmt::print("{}", options->as_json ? figures->dump() + "\n" : to_text(*figures));
        return {};
      });
  command.add_option("traces", options->traces, "Each is one database of the same shard");
  add_choice(command, "--content", workload::kContents, options->content, "With no trace");
  command.add_flag("--json", options->as_json, "One JSON object");
}

}  // namespace tidemark::bench
