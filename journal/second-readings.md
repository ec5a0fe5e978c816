# Second readings
