#include "bench/full_volume.h"

#include <libnbd.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <numeric>

#include "workload/content.h"
#include "workload/link.h"

namespace tidemark::bench {
namespace {
constexpr std::uint64_t kStepPages = 64;
constexpr std::size_t kDepth = 32;
}  // namespace

Bytes FullVolume::content(std::uint64_t first, std::uint64_t pages) const {
  Bytes data(std::min(pages, versions_.size() - first) * kPageBytes, '\0');
  for (std::uint64_t at = 0, page = first; at < data.size(); at += kPageBytes, ++page) {
    workload::fill_write(workload::Content::kEncrypted, seed_,
                         workload::WriteId{(page + 1) << 8U | versions_[page]},
                         std::span(data).subspan(at, kPageBytes));
  }
  return data;
}

Status FullVolume::write_file(const lab::Path& path) const {
  create_directories(path.parent_path());
  std::ofstream file(path, std::ios::binary);
  for (std::uint64_t page = 0; page < versions_.size(); page += kStepPages) {
    file << content(page, kStepPages);
  }
  return file.flush() ? Status{} : fail("cannot write {}", path.string());
}

Status FullVolume::check_file(const lab::Path& path) const {
  std::ifstream file(path, std::ios::binary);
  for (std::uint64_t page = 0; page < versions_.size(); page += kStepPages) {
    const Bytes expected = content(page, kStepPages);
    Bytes found(expected.size(), '\0');
    if (!file.read(found.data(), std::ssize(found)) || found != expected) {
      return fail("{} is WRONG near offset {}", path.string(), page * kPageBytes);
    }
  }
  return {};
}

std::vector<std::uint64_t> FullVolume::draw(std::uint64_t pages) {
  std::vector<std::uint64_t> drawn(versions_.size());
  std::iota(drawn.begin(), drawn.end(), 0);
  std::ranges::shuffle(drawn, random_);
  drawn.resize(std::min(pages, drawn.size()));
  return drawn;
}

Status FullVolume::overwrite(const std::string& uri, std::uint64_t pages) {
  const std::vector<std::uint64_t> drawn = draw(pages);
  for (const std::uint64_t page : drawn) ++versions_[page];
  return exchange(uri, drawn, 1, true);
}

Status FullVolume::check_some(const std::string& uri, std::uint64_t pages) {
  return exchange(uri, draw(pages), 1, false);
}

Status FullVolume::check_all(const std::string& uri) const {
  std::vector<std::uint64_t> firsts;
  for (std::uint64_t page = 0; page < versions_.size(); page += kStepPages) firsts.push_back(page);
  return exchange(uri, firsts, kStepPages, false);
}

Status FullVolume::exchange(const std::string& uri, const std::vector<std::uint64_t>& firsts,
                            std::uint64_t pages_each, bool is_write) const {
  std::deque<std::pair<Bytes, std::int64_t>> open;  // Outlives the handle, which points into it.
  const workload::NbdHandle volume = workload::make_nbd_handle();
  if (nbd_connect_uri(volume.get(), uri.c_str()) < 0) return workload::nbd_failure(uri);
  for (std::size_t answered = 0; answered < firsts.size(); ++answered, open.pop_front()) {
    while (open.size() < kDepth && answered + open.size() < firsts.size()) {
      const std::uint64_t first = firsts[answered + open.size()];
      auto& [data, cookie] = open.emplace_back(content(first, pages_each), 0);
      if (!is_write) std::ranges::fill(data, '\0');
      cookie =
          is_write
              ? nbd_aio_pwrite(volume.get(), data.data(), data.size(), first * kPageBytes, {}, 0)
              : nbd_aio_pread(volume.get(), data.data(), data.size(), first * kPageBytes, {}, 0);
      if (cookie < 0) return workload::nbd_failure("a request could not be sent");
    }
    if (!workload::await_command(volume.get(), open.front().second)) {
      return workload::nbd_failure("a request failed");
    }
    if (!is_write && open.front().first != content(firsts[answered], pages_each)) {
      return fail("{} is WRONG near offset {}", uri, firsts[answered] * kPageBytes);
    }
  }
  return {};
}

}  // namespace tidemark::bench
