#include "nbd/runs.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace tidemark::nbd {
namespace {

std::string runs_in(const Extent& asked, const std::vector<Extent>& data, std::size_t most = 9) {
  std::string text;
  for (const Run& run : runs_of(asked, data, most)) {
    text += fmt::format("{} {};", run.is_hole ? "hole" : "data", run.length);
  }
  return text;
}

TEST(Runs, ASectorWithAnyDataHasNoHole) {
  EXPECT_EQ(runs_in({{}, 0, 4096}, {{{}, 100, 10}}), "data 512;hole 3584;");
  EXPECT_EQ(runs_in({{}, 0, 4096}, {{{}, 1000, 30}, {{}, 1100, 1}, {{}, 3072, 512}}),
            "hole 512;data 1024;hole 1536;data 512;hole 512;");
}

TEST(Runs, StayWithinWhatWasAsked) {
  EXPECT_EQ(runs_in({{}, 50, 100}, {{{}, 100, 10}}), "data 100;");
  EXPECT_EQ(runs_in({{}, 50, 100}, {}), "hole 100;");
}

TEST(Runs, EndWithDataIfTheListWasCutShort) {
  EXPECT_EQ(runs_in({{}, 0, 4096}, {{{}, 600, 10}}, 1), "hole 512;data 512;");
}

}  // namespace
}  // namespace tidemark::nbd
