# The lookup's tail
