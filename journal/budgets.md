# Budgets for recovery

The figures are being measured.
