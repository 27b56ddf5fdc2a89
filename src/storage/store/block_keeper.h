// Blocks, for one store's volumes. Loop thread only.
#pragma once

#include "store/blocks.h"
#include "store/digest.h"
#include "store/digest_refresher.h"
#include "store/host.h"
#include "store/scrubber.h"

namespace tidemark::store {

class BlockKeeper final : public Blocks {
 public:
  struct Hooks {
    std::function<bool()> has_replayed;                            // As for the scrubber.
    std::function<bool()> awaits_unjudged_replay;                  // So is this.
    Callback<const Extent&, Callback<Result<Bytes>>> read_newest;  // With marks for what is bad.
    std::function<Lsn()> last_write;                               // Zero until there is one.
    std::function<std::optional<Cover::Part>(const Extent&)> first_in_journal;
    std::function<std::shared_ptr<Image>()> below_journal;
  };

  BlockKeeper(env::Env env, Host& host, std::string folder, std::shared_ptr<Volumes> volumes,
              Hooks hooks);

  // Tells of the blocks that have joined the list since the last call.
  void announce();

  void set_on_bad(Callback<> on_bad) override;
  std::vector<Extent> bad(VolumeId from_volume, std::uint64_t from_offset,
                          std::size_t max_runs) const override;
  BlockCounts counts() const override;
  void inspect(const Extent& extent, Callback<Result<std::vector<BlockFacts>>> done) override;
  void find(const Extent& extent, std::vector<BlockSum> wanted,
            Callback<Result<std::vector<Bytes>>> done) override;
  void put_back(VolumeId volume, std::uint64_t offset, std::vector<Bytes> blocks,
                Callback<Result<std::size_t>> done) override;
  void digests(std::vector<DigestPage> pages,
               Callback<Result<std::vector<DigestPage>>> done) override;
  void list_unvouched(std::vector<Extent> extents,
                      Callback<Result<std::vector<FoundBlock>>> done) override;
  void keep_rivals_of(std::vector<FoundBlock> theirs, Callback<Status> done) override;
  void scrub_now() override { scrubber_.hurry(); }

 private:
  env::Env env_;
  Host& host_;
  std::string folder_;
  std::shared_ptr<Volumes> volumes_;
  Hooks hooks_;
  std::shared_ptr<Callback<>> on_bad_;
  std::uint64_t announced_ = 0;
  Nanos next_warning_ = Nanos::min();
  Scrubber scrubber_;
  std::unique_ptr<env::Worker> worker_;
  DigestRefresher refresher_;
  Lifetime lifetime_;
};

}  // namespace tidemark::store
