# One admission

The figures are being measured.
