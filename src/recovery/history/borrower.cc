#include "history/borrower.h"

#include "base/rules.h"
#include "ship/layout.h"
#include "store/block.h"
#include "wire/extents.h"
#include "wire/images.h"

namespace tidemark::history {
namespace {

constexpr Nanos kPatience = 20s;
constexpr Nanos kRetryDelay = 1s;
constexpr Nanos kRestAfterWaste = 10s;
constexpr Nanos kTailInterval = 50ms;
constexpr Nanos kHoldInterval = 5s;

}  // namespace

// The calls block. While one runs, the loop leaves it alone.
struct Borrower::Loan {
  wire::CutName cut;
  std::uint64_t next = 0;
  ship::proto::KeptCut kept;
  ship::VolumeSizes sizes;  // Of the files of the volumes that the cut has.
  std::optional<undo::Layer> layer;
  bool has_marks = false;

  // The other's layer may have a removed volume's content under the name of one that is `newer`.
  Status begin(env::Disk& disk, const std::string& folder, proto::LayerHeader header,
               const std::vector<Extent>& newer) {
    TRY(disk.remove(folder));
    TRY(disk.make_folders(folder));
    auto made = undo::Layer::create(disk, folder, std::move(header));
    TRY(made);
    layer = std::move(*made);
    for (const Extent& volume : newer) TRY(layer->add(volume, {}));
    return {};
  }

  Status add(const wire::Extents& pieces, ByteView content) {
    backlog::ExtentSet added;  // They may become one entry, whose pieces must not overlap.
    TRY(wire::for_each_extent(pieces, [&](Extent piece, bool is_zero) -> Status {
      if (!is_zero &&
          piece.length > std::min<std::uint64_t>(content.size(), undo::kMaxPieceBytes)) {
        return fail("the other copy sent a malformed entry");
      }
      const ByteView data = content.substr(0, is_zero ? 0 : piece.length);
      content.remove_prefix(data.size());
      const auto size = sizes.find(piece.volume);
      if (size == sizes.end() || piece.offset >= size->second || piece.length == 0) return {};
      piece.length = std::min(piece.length, size->second - piece.offset);
      has_marks = has_marks || store::find_mark(piece.volume, piece.offset, data);
      for (const Extent& gap : undo::gaps_in(added, piece)) {
        TRY(layer->add(gap, is_zero ? data : data.substr(gap.offset - piece.offset, gap.length)));
      }
      added.add(piece);
      return {};
    }));
    return layer->sync();
  }
};

Borrower::Borrower(env::Env env, Copy copy, env::Worker& worker, const std::string& shard,
                   const std::string& partner, std::string folder, std::uint64_t spare_bytes)
    : env_(env),
      copy_(std::move(copy)),
      worker_(worker),
      folder_(std::move(folder)),
      spare_bytes_(spare_bytes),
      line_(env, shard, partner),
      timer_(env.loop.timer([this] { step(); })) {}

std::vector<wire::CutName> Borrower::lacking() const {
  std::vector<wire::CutName> cuts;
  auto is_here = [&](std::uint32_t id) {
    return copy_.inbox.store().volume_size(VolumeId{id}).has_value();
  };
  for (const wire::Parting& wanted : wire::cuts_to_keep(copy_.inbox.commitment().record)) {
    const bool is_passed =
        copy_.image && copy_.image->cut().name().number() > wanted.cut().number();
    if (is_passed && (wanted.volumes().empty() || std::ranges::any_of(wanted.volumes(), is_here)) &&
        ship::find_kept(copy_.inbox.commitment().kept, wanted.cut()) == nullptr) {
      cuts.push_back(wanted.cut());
    }
  }
  return cuts;
}

void Borrower::follow() {
  if (loan_ || timer_->is_set() || lacking().empty() || !rule_holds("borrow-kept-cuts")) return;
  timer_->set(0ns);
}

void Borrower::step() {
  const std::vector<wire::CutName> cuts = lacking();
  if (loan_ && std::ranges::count(cuts, loan_->cut.number(), &wire::CutName::number) == 0) {
    return end_loan({});
  }
  if (cuts.empty()) return line_.hang_up();
  if (!loan_) loan_ = std::make_shared<Loan>(cuts[turn_++ % cuts.size()]);
  proto::Request request;
  *request.mutable_borrow()->mutable_cut() = loan_->cut;
  request.mutable_borrow()->set_from(loan_->next);
  line_.ask(request, {}, kPatience, [this, now = env_.clock.boot()](const Result<Answer>& answer) {
    if (!answer) return end_loan(std::unexpected(answer.error()));
    if (!answer->reply.has_lent()) return end_loan(fail("the other copy runs an older version"));
    on_lent(*answer, now);
  });
}

void Borrower::on_lent(const Answer& answer, Nanos asked_at) {
  const proto::Lent& lent = answer.reply.lent();
  ship::proto::HeldCut& held = *(loan_->kept = lent.kept()).mutable_held();
  held.clear_lsn();
  *held.mutable_cut()->mutable_at_standby() =
      lent.has_age_ns() ? ship::moment_of(env_.clock, asked_at - Nanos{lent.age_ns()})
                        : ship::proto::Moment{};
  const store::Store& store = copy_.inbox.store();
  proto::LayerHeader header;
  header.set_store_id(store.id());
  *header.mutable_point()->mutable_cut() = loan_->cut;
  std::vector<Extent> newer;
  const auto then = ship::layout_at(copy_.layout(), Lsn{held.source_position().lsn()});
  for (const ship::proto::Volume& volume : copy_.layout().volumes()) {
    const VolumeId id = volume_id(volume.name());
    const auto size = store.volume_size(id);
    if (!size) continue;
    if (ship::find_volume(then, volume.name()) != nullptr) {
      loan_->sizes[id] = *size;
    } else {
      newer.push_back({id, 0, *size});
    }
  }
  const std::uint64_t wanted = lent.length() - std::min(lent.length(), loan_->next) + spare_bytes_;
  worker_.compute(
      [=, &disk = env_.disk, folder = folder_, loan = loan_, content = answer.body]() -> Status {
        if (!loan->layer) TRY(loan->begin(disk, folder, header, newer));
        if (disk.free_bytes(folder).value_or(UINT64_MAX) < wanted)
          return fail("the disk has no room");
        return loan->add(lent.pieces(), content);
      },
      lifetime_.guard(
          [this, lent](const Status& written) { written ? on_written(lent) : end_loan(written); }));
}

void Borrower::on_written(const proto::Lent& lent) {
  loan_->next = lent.next();
  if (lent.next() < lent.length()) return step();
  if (lent.applied_cut() < copy_.image->cut().name().number()) {
    if (env_.clock.steady() >= next_hold_at_) {
      next_hold_at_ = env_.clock.steady() + kHoldInterval;
      copy_.hold();
    }
    return timer_->set(kTailInterval);
  }
  copy_.kept.take_over(loan_->kept, std::move(*loan_->layer), folder_, loan_->has_marks,
                       Lsn{copy_.image->lsn()}, lifetime_.guard([this](const Status& taken) {
                         if (taken) copy_.inbox.keep(loan_->kept);
                         end_loan(taken);
                       }));
}

void Borrower::end_loan(const Status& outcome) {
  const std::shared_ptr<Loan> loan = std::exchange(loan_, nullptr);
  if (!loan->layer) return timer_->set(kRetryDelay);
  if (!outcome) {
    env_.log.warn("{}: cannot copy cut {} from {}: {}", line_.shard(), loan->cut.number(),
                  line_.node(), outcome.error().message);
  }
  worker_.run([&disk = env_.disk, folder = folder_] { std::ignore = disk.remove(folder); }, {});
  timer_->set(outcome ? 0ns : kRestAfterWaste);
}

}  // namespace tidemark::history
