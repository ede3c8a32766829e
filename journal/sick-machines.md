# Sick and overloaded machines

## Overload
