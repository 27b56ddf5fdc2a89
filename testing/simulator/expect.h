// For scenarios: assertions on a Status or Result that print its error.
#pragma once

#include <gtest/gtest.h>

#include "base/result.h"

namespace tidemark::simulator {

template <typename T>
testing::AssertionResult is_ok(const Result<T>& result) {
  if (result) return testing::AssertionSuccess();
  return testing::AssertionFailure() << result.error().message;
}

}  // namespace tidemark::simulator

#define ASSERT_OK(result) ASSERT_TRUE(::tidemark::simulator::is_ok(result))
#define EXPECT_OK(result) EXPECT_TRUE(::tidemark::simulator::is_ok(result))
