#include "admin/voter.h"

#include <cerrno>

#include "wire/record.h"

namespace tidemark::admin {
namespace {

constexpr std::uint32_t kFormat = 1;

Status write(store::SuperblockFile& file, proto::Vote::Memory memory) {
  memory.set_format(kFormat);
  store::pb::Superblock contents;
  contents.set_state(memory.SerializeAsString());
  return file.write(contents.SerializeAsString());
}

}  // namespace

Voter::Voter(env::Env env, std::string data_dir)
    : disk_(env.disk),
      folder_(std::move(data_dir)),
      worker_(env.loop.worker("votes", env::Priority::kUrgent)) {
  if (open())
    accepted_before_start_ = memory_.accepted();  // A ballot tries again, and says why not.
}

void Voter::consider(proto::Proposal proposal, Callback<proto::Vote> done) {
  worker_->compute(
      [this, proposal = std::move(proposal)] {
        proto::Vote vote;
        const Result<bool> granted = grant(proposal);
        if (!granted) {
          file_.reset();
          vote.set_problem(granted.error().message);
        }
        vote.set_is_granted(granted.value_or(false));
        *vote.mutable_memory() = memory_;
        return vote;
      },
      std::move(done));
}

Result<bool> Voter::grant(const proto::Proposal& proposal) {
  if (!file_) TRY(open());
  // A number is promised only once, so two runs that draw the same one cannot both go on.
  const std::uint64_t lowest = memory_.promised() + (proposal.has_epoch() ? 0 : 1);
  if (proposal.ballot() < lowest) return false;
  memory_.set_promised(proposal.ballot());
  if (proposal.has_epoch()) *memory_.mutable_accepted() = proposal;
  TRY(write(*file_, memory_));
  return true;
}

Status Voter::open() {
  auto opened = disk_.open(path_, env::OpenMode::kExisting);
  if (!opened && opened.error().code == ENOENT) {
    TRY(create());
    opened = disk_.open(path_, env::OpenMode::kExisting);
  }
  TRY(opened);
  TRY(disk_.sync_folder(folder_));
  store::SuperblockFile file(*opened, path_);
  const auto contents = file.load();
  TRY(contents);
  if (!memory_.ParseFromString(contents->state())) return fail("{} cannot be parsed", path_);
  TRY(wire::check_format(path_, memory_.format(), kFormat));
  file_ = std::move(file);
  return {};
}

Status Voter::create() {
  const std::string draft = path_ + ".new";
  TRY(disk_.make_folders(folder_));
  const auto opened = disk_.open(draft, env::OpenMode::kCreate);
  TRY(opened);
  store::SuperblockFile file(*opened, draft);
  TRY(file.allocate());
  TRY(write(file, {}));
  return disk_.rename(draft, path_);
}

}  // namespace tidemark::admin
