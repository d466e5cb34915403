# What `make figures` writes. Each `results` is a file in bench/results/, named SCENARIO-COMMIT.
#
# A table has either `targets`, whose figures are [label, formula, target], or a `title`, `columns` and `rows`.
# A plot is a list of panels. Each shows either a `column` of a `table`, or `curves`.
documents: [docs/performance.md, docs/scaling.md]
tables: {}
plots: {}
