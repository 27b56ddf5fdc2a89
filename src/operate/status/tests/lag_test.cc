#include "status/lag.h"

#include <gtest/gtest.h>

#include <vector>

namespace tidemark::status {
namespace {

// Three shards, each with both of its copies.
std::vector<LagFigure> sound_figures() {
  std::vector<LagFigure> figures;
  for (const char* source : {"east-0", "east-1", "east-2"}) {
    for (const char* standby : {"west-0", "west-1"}) figures.push_back({source, standby, 100, 30s});
  }
  return figures;
}

TEST(SiteLag, NoOneHostOfEitherSiteMovesIt) {
  for (const std::string_view host : {"east-0", "east-2", "west-0", "west-1"}) {
    for (const Nanos error : {-3s, 3s}) {
      std::vector<LagFigure> figures = sound_figures();
      for (LagFigure& figure : figures) {
        if (figure.dated_by == host || figure.told_by == host) figure.lag += error;
      }
      EXPECT_GE(site_lag(figures), 30s) << host;
      EXPECT_LE(site_lag(figures), std::max<Nanos>(30s, 30s + error)) << host;
    }
  }
}

TEST(SiteLag, AHostThatHasNotHeardOfCommitsForLongDoesNotRaiseIt) {
  const std::vector<LagFigure> figures{{"east-0", "east-0", 900, 70ms},
                                       {"east-1", "east-1", 100, 20s}};
  EXPECT_EQ(site_lag(figures), 70ms);
}

TEST(SiteLag, AFigureThatSpansAJumpOnlyRaisesIt) {
  std::vector<LagFigure> figures{{"east-0", "west-0", 100, 20s, 0, true},
                                 {"east-0", "west-1", 100, 21s, 0, true}};
  EXPECT_EQ(site_lag(figures), std::nullopt);
  figures[0].spans_a_jump = false;
  EXPECT_EQ(site_lag(figures), 21s);
  figures[0].spans_a_jump = true;
  figures.push_back({"east-0", "west-2", 100, 30s});
  EXPECT_EQ(site_lag(figures), 30s);
}

TEST(SiteLag, IsUnknownWithoutAFigure) { EXPECT_EQ(site_lag({}), std::nullopt); }

}  // namespace
}  // namespace tidemark::status
