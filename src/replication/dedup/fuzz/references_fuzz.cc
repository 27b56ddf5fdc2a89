// A list of references as a standby takes it, for several batches in a row.
#include "base/check.h"
#include "dedup/window.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidemark;
  dedup::proto::References list;
  if (!list.ParseFromArray(data, static_cast<int>(size))) return 0;
  dedup::Window window(kKiB);
  for (std::uint64_t batch = 0; batch < 2 * dedup::Window::kMostUnstored; ++batch) {
    const std::vector<dedup::Piece> pieces{{{VolumeId{0}, batch * 300, 1000}},
                                           {{VolumeId{0}, 0, kTiB}, true},
                                           {{VolumeId{1}, 64, 3000}}};
    dedup::Assembly assembly = window.admit(pieces, list);
    for (std::size_t i = 0; i < assembly.reads().size(); ++i) {
      CHECK(assembly.reads()[i].length <= 256 * kKiB);
      assembly.supply(i, Bytes(assembly.reads()[i].length, 'r'));
    }
    const auto whole = assembly.run(Bytes(assembly.sent_bytes(), 's'));
    CHECK(!whole || whole->size() == 4000);
  }
  return 0;
}
