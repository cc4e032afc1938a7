# Prints the failed tests in the output of `make test`, each with its last messages, and the errors of other tools.
# The output of `go test -v` has a test's messages before its result, and that of `go test` has them after it.

function record_error(line) {
  if (++error_count <= max_error_count) errors[error_count] = substr(line, 1, max_line_length)
}

BEGIN { max_test_count = 15; max_message_count = 6; max_error_count = 30; max_line_length = 500 }

/^=== (RUN|CONT|NAME) / { test = $3; next }
/^ *--- (PASS|SKIP): / { test = ""; next }
/^ *--- FAIL: / {
  test = $3
  if (!(test in is_failed)) failed[++failed_count] = test
  is_failed[test] = 1
  next
}
# A failed end-to-end test appends the logs of its processes.
/^ +[^ ]+\.go:[0-9]+: (log|events) of / { next }
/^ +[^ ]+\.go:[0-9]+: / {
  sub(/^ +/, "")
  messages[test, ++message_counts[test]] = substr($0, 1, max_line_length)
  next
}
/^(FAIL[\t :]|panic: |fatal error: |WARNING: DATA RACE|make(\[[0-9]+\])?: \*\*\* |[^ ]+\.[a-z]+:[0-9]+:[0-9]+: )/ || /^\t\tTest[^ ]* \(/ {
  if (!($0 in is_recorded)) record_error($0)
  is_recorded[$0] = 1
}

END {
  print "\nSummary of the failures:"
  for (test_index = 1; test_index <= failed_count && test_index <= max_test_count; test_index++) {
    test = failed[test_index]
    print "--- FAIL: " test
    for (number = 1; number <= message_counts[test]; number++) {
      if (number == 1 || number > message_counts[test] - max_message_count + 1) print "    " messages[test, number]
    }
  }
  if (failed_count > max_test_count) print "and " failed_count - max_test_count " more tests"
  for (number = 1; number <= error_count && number <= max_error_count; number++) print errors[number]
}
